package rpc

import (
	"errors"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

// These follow "treecache site" in the commands that a site helper runs as the job's user. The second clears up after a listener that was killed.
const (
	ListenerCommand = "listener"
	TidyCommand     = "tidy"
)

// A Listener is what a site helper gives the process that it starts as the job's user.
type Listener struct {
	Job
	// Wanted gives the ID of a thread whose call waits for a mount process to take the prefix: at once, and
	// again every Tick while any does. What is not received within a Tick is dropped.
	Wanted <-chan int
	// Ended is closed at the job's epilog.
	Ended <-chan struct{}
	// KillWait is the longest that ranks may then still run on other nodes.
	KillWait time.Duration
}

// Inherit is called once, by the listener or a standby. From then on, it ends the job in the site helper's place if that
// is dead or frozen while a call waits. Announce is told why, whichever of them ends the job.
func Inherit(announce func(Ending)) (*Listener, error) {
	inherited := os.NewFile(3, "the holder's socket")
	c, err := net.FileConn(inherited)
	helper, ok := c.(*net.UnixConn)
	if !ok {
		return nil, errors.Join(errors.New("only a job's holder starts a listener"), err)
	}
	_ = inherited.Close() // there is a copy, which children do not inherit
	first, err := Receive(helper)
	if first.Kind != KindTrap || len(first.Files) != mountProcessFiles {
		return nil, errors.Join(errors.New("the job's holder sent no trap"), err)
	}
	j, err := ReadJob()
	if err != nil {
		return nil, err
	}
	own, err := os.Stat(Path)
	if err != nil {
		return nil, err
	}
	wanted, ended, watch := make(chan int), make(chan struct{}), NewWatch(mountProcessOf(first.Files), announce)
	var heard atomic.Bool
	go func() {
		for range time.Tick(Tick) {
			watch.Look(j, heard.Load())
		}
	}()
	s := &standby{watch: watch}
	s.renew()
	go func() {
		defer close(ended)
		defer s.stop()
		defer watch.Finish()
		if !follow(helper, s, wanted, &heard) && !helperLasts() {
			go watch.Trap.Serve(func(int) {})
			for now := own; os.SameFile(now, own); now, _ = os.Stat(Path) { // until the epilog removes it
				time.Sleep(Tick / 4)
			}
		}
	}()
	killWait, _ := time.ParseDuration(first.Text) // a standby has none
	return &Listener{j, wanted, ended, killWait}, nil
}

// follow takes the site helper's messages, and reports whether they ended with the epilog and not by its death.
func follow(helper *net.UnixConn, s *standby, wanted chan<- int, heard *atomic.Bool) bool {
	for {
		_ = helper.SetReadDeadline(time.Now().Add(lateBeat)) // it is open
		m, err := Receive(helper)
		switch heard.Store(err == nil); {
		case errors.Is(err, os.ErrDeadlineExceeded):
		case err != nil || m.Kind == KindOver:
			return err == nil
		case m.Kind == KindMountProcess:
			s.watch.Add(mountProcessOf(m.Files))
			s.renew()
		case m.Kind == KindEnding || m.Kind == KindUncancelled:
			go s.watch.announce(Ending{m.Text, m.Kind == KindUncancelled})
		case m.Kind == KindWanted:
			thread, _ := strconv.Atoi(m.Text) // the site helper wrote it
			go func() {
				select {
				case wanted <- thread:
				case <-time.After(Tick):
				}
			}()
		}
	}
}
