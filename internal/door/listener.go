package door

import (
	"errors"
	"net"
	"os"
	"strconv"
	"sync"
	"time"
)

// ListenerCommand follows "treecache site" in the command by which a holder starts its listener.
const ListenerCommand = "listener"

// A Listener is what a holder gives the process that it starts as the job's user.
type Listener struct {
	Job
	// Wanted gives the ID of a thread whose call waits for a front to take the prefix: at once, and
	// again every Tick while any does. What is not received within a Tick is dropped.
	Wanted <-chan int
	// Ended is closed at the job's epilog.
	Ended <-chan struct{}
}

// Inherit is called once, by the listener. From then on, it ends the job in the holder's place if that
// is dead or frozen while a call waits.
func Inherit() (*Listener, error) {
	inherited := os.NewFile(3, "the holder's socket")
	c, err := net.FileConn(inherited)
	holder, ok := c.(*net.UnixConn)
	if !ok {
		return nil, errors.Join(errors.New("only a job's holder starts a listener"), err)
	}
	_ = inherited.Close() // there is a copy, which children do not inherit
	first, err := Receive(holder)
	if first.Kind != KindTrap || len(first.Files) != frontFiles {
		return nil, errors.Join(errors.New("the job's holder sent no trap"), err)
	}
	j, err := readJob()
	if err != nil {
		return nil, err
	}
	own, err := os.Stat(Path)
	if err != nil {
		return nil, err
	}
	wanted, ended, watch := make(chan int), make(chan struct{}), NewWatch(frontOf(first.Files))
	go standBy(j, watch)
	go func() {
		defer close(ended)
		if !follow(holder, watch, wanted) {
			go watch.Trap.Serve(func(int) {})
			for now := own; os.SameFile(now, own); now, _ = os.Stat(Path) { // until the epilog removes it
				time.Sleep(Tick / 4)
			}
		}
	}()
	return &Listener{j, wanted, ended}, nil
}

// standBy is a little more patient than the holder, so that it acts only if that does not.
func standBy(j Job, watch *Watch) {
	var once sync.Once
	for range time.Tick(Tick) {
		watch.Look(j, Patience+2*Tick, func(reason string) {
			once.Do(func() { j.End(reason + ", and its holder does not answer") })
		})
	}
}

// follow takes the holder's messages, and reports whether they ended with the epilog and not by its death.
func follow(holder *net.UnixConn, watch *Watch, wanted chan<- int) bool {
	for {
		m, err := Receive(holder)
		switch {
		case err != nil || m.Kind == KindOver:
			return err == nil
		case m.Kind == KindFront:
			watch.Add(frontOf(m.Files))
		case m.Kind == KindWanted:
			thread, _ := strconv.Atoi(m.Text) // the holder wrote it
			go func() {
				select {
				case wanted <- thread:
				case <-time.After(Tick):
				}
			}()
		}
	}
}
