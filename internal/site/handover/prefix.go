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

	"kestrel.example/treecache/internal/prefetch/warm"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A sitePrefix is the prefix that the job's site helper keeps.
type sitePrefix struct {
	// device is that of the last mount process that was seen on it.
	device atomic.Uint64
}

// stateFor returns the site helper's state, with no Owner unless that is a node of v.
func stateFor(v View) (rpc.State, error) {
	state, err := rpc.Ask()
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
		p.device.Store(procfs.Device(unix.AT_FDCWD, rpc.Prefix))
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
		if err = rpc.Hold(state.Owner); err == nil {
			return nil
		} else if !errors.Is(err, rpc.ErrBusy) || time.Since(began) > dyingTime {
			return fmt.Errorf("cannot give it back: %w", err)
		}
		time.Sleep(pause)
	}
}

// killWarmer ends the helper of a node's mount process, which works in the mount.
func killWarmer(node string) {
	state, _ := rpc.ReadJob() // or else the hold fails
	for _, p := range procfs.Processes() {
		if p.UID == state.UID && state.IsCache(p.ID) && slices.Contains(procfs.StartOf(p.ID).Command, warm.Command) &&
			slices.Contains(procfs.StartOf(p.Parent).Command, node) {
			_ = unix.Kill(p.ID, unix.SIGKILL) // it may just have ended
		}
	}
}

// resume and giveBack can only fail with the site helper. Callers then go on waiting, which ends the job.

func (p *sitePrefix) resume(v View) {
	if state, _ := stateFor(v); state.Owner != "" {
		logFailure(rpc.Resume(state.Owner))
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
		logFailure(rpc.GiveBack(state.Owner))
	}
}

func logFailure(err error) {
	if err != nil {
		log.Printf("hand %s over: %v", rpc.Prefix, err)
	}
}
