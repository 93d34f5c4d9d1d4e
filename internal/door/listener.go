package door

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
)

// ListenerCommand follows "treecache site" in the command by which a holder starts its listener.
const ListenerCommand = "listener"

// A Listener is what a holder gives the process that it starts as the job's user.
type Listener struct {
	Job
	// Wanted gives the ID of a thread whose call waits for a front to take the prefix: at once, and
	// again every Tick while any does. What is not received in time is dropped.
	Wanted <-chan int
}

// Inherit is called once, by the listener.
func Inherit() (*Listener, error) {
	inherited := os.NewFile(3, "the holder's socket")
	c, err := net.FileConn(inherited)
	holder, ok := c.(*net.UnixConn)
	if !ok {
		return nil, errors.Join(errors.New("only a job's holder starts a listener"), err)
	}
	_ = inherited.Close() // there is a copy, which children do not inherit
	first, err := Receive(holder)
	if err != nil {
		return nil, fmt.Errorf("hear from the job's holder: %w", err)
	}
	wanted := make(chan int, 1)
	l := &Listener{Wanted: wanted}
	if err := json.Unmarshal([]byte(first.Text), &l.Job); err != nil {
		return nil, err
	}
	go l.follow(holder, &Watch{Trap: NewTrap(first.Files[0])}, wanted)
	return l, nil
}

func (l *Listener) follow(holder *net.UnixConn, watch *Watch, wanted chan int) {
	for {
		m, err := Receive(holder)
		if err != nil {
			return
		}
		if m.Kind == KindFront {
			watch.Add(frontOf(m.Files))
		}
		watch.Look()
		select {
		case <-wanted:
		default:
		}
		if thread, err := strconv.Atoi(m.Text); err == nil {
			wanted <- thread
		}
	}
}
