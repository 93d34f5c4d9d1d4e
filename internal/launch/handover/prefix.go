package handover

import (
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/fs/warm"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// A sitePrefix is the prefix that the job's holder keeps.
type sitePrefix struct {
	// device is that of the last front that was seen on it.
	device atomic.Uint64
}

// stateFor returns the holder's state, with no Owner unless that is a node of v.
func stateFor(v View) (door.State, error) {
	state, err := door.Ask()
	if err != nil {
		return state, fmt.Errorf("cannot tell: %w", err)
	}
	if filepath.Base(filepath.Dir(state.Owner)) != v.ID {
		state.Owner = ""
	}
	return state, nil
}

func (p *sitePrefix) look(v View) error {
	state, err := stateFor(v)
	if err != nil {
		return err
	}
	if state.Owner == "" {
		p.device.Store(0)
	} else if !state.Held {
		p.device.Store(proc.Device(unix.AT_FDCWD, door.Prefix))
	}
	if user, found := takeCensus(state.Job, v, p.device.Load()).firstUser(); found {
		return fmt.Errorf("has a process that may use it (%d, %q)", user.ID, user.name)
	}
	return nil
}

func (p *sitePrefix) hold(v View) error {
	state, err := stateFor(v)
	if err == nil && state.Owner == "" { // an agent that is still starting could show the view at any time
		if dismiss(v.ID) != 0 {
			return errors.New("is still starting it")
		}
		state, err = stateFor(v)
	}
	if state.Owner == "" {
		return err
	}
	const dyingTime = time.Second
	for began, pause := time.Now(), time.Millisecond; ; pause *= 2 {
		killWarmer(state.Owner)
		if err = door.Hold(state.Owner); err == nil {
			return nil
		} else if !errors.Is(err, door.ErrBusy) || time.Since(began) > dyingTime {
			return fmt.Errorf("cannot give it back: %w", err)
		}
		time.Sleep(pause)
	}
}

// killWarmer ends the helper of a node's front, which works in the mount.
func killWarmer(node string) {
	state, _ := door.ReadJob() // or else the hold fails
	for _, p := range door.Processes() {
		if p.UID == state.UID && state.IsCache(p.ID) && slices.Contains(mount.StartOf(p.ID).Command, warm.Command) &&
			slices.Contains(mount.StartOf(p.Parent).Command, node) {
			_ = unix.Kill(p.ID, unix.SIGKILL) // it may just have ended
		}
	}
}

// resume and giveBack can only fail with the holder. Callers then go on waiting, which ends the job.

func (p *sitePrefix) resume(v View) {
	if state, _ := stateFor(v); state.Owner != "" {
		logFailure(door.Resume(state.Owner))
	}
}

// giveBack leaves that to the agent, which would otherwise take its mount for lost, unless the agent is dead or hangs.
func (p *sitePrefix) giveBack(v View) {
	agent := dismiss(v.ID)
	hostFiles.forget(agentSocket(v.ID))
	if state, _ := stateFor(v); state.Owner != "" {
		if agent != 0 {
			_ = unix.Kill(agent, unix.SIGKILL) // it may just have ended
		}
		logFailure(door.GiveBack(state.Owner))
	}
}

func logFailure(err error) {
	if err != nil {
		log.Printf("hand %s over: %v", door.Prefix, err)
	}
}
