package rpc

import (
	"cmp"
	"errors"
	"log"
	"os"
	"os/exec"
	"time"
)

// StandbyCommand follows "treecache site" in the command that a standby becomes, which must call Inherit.
const StandbyCommand = "standby"

// A standby is a shell of the user's that outlives a kill of all of a host's treecache processes. It keeps every
// FUSE connection open, as unread messages, so that calls still wait. When its parent dies, it takes over the watch.
type standby struct {
	watch *Watch
	shell *exec.Cmd
}

// renew replaces the shell by one that has the watch's present connections.
func (s *standby) renew() {
	shell, err := s.start()
	if err != nil {
		log.Printf("start a standby: %v", err)
		return
	}
	s.stop()
	s.shell = shell
}

func (s *standby) start() (*exec.Cmd, error) {
	socket, theirs, err := SocketPair()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	defer theirs.Close()
	// The command line does not name treecache, or `pkill --full` would find it. The pause lets the job's end kill it before it has a standby of its own.
	shell := &exec.Cmd{
		Path: "/bin/sh", Args: []string{"/bin/sh", "-c", `read _; sleep 0.2; exec "$PROGRAM" site ` + StandbyCommand},
		Env: append(os.Environ(), "PROGRAM="+os.Args[0]), Stderr: os.Stderr, ExtraFiles: []*os.File{theirs},
	}
	s.watch.Each(func(f *MountProcess) {
		m := Message{Kind: KindMountProcess, Files: f.Files()}
		if f == s.watch.Trap.MountProcess {
			m.Kind = KindTrap
		}
		err = cmp.Or(err, Send(socket, m))
	})
	if err == nil {
		_, err = shell.StdinPipe() // which stays open until stop, or this process's death
	}
	if err != nil {
		return nil, err
	}
	return shell, shell.Start()
}

func (s *standby) stop() {
	if s.shell != nil {
		_, _ = s.shell.Process.Kill(), s.shell.Wait() // it may be dead already
	}
}

// helperLasts reports whether the site helper answers for longer than it needs to replace a listener. It waits while that is frozen.
func helperLasts() bool {
	for lasted := time.Duration(0); lasted < Patience/2; time.Sleep(Tick / 4) {
		if _, err := Ask(); errors.Is(err, ErrNoHelper) {
			return false
		} else if err == nil {
			lasted += Tick / 4
		}
	}
	return true
}
