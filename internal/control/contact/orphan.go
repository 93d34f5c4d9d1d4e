package contact

import (
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/control"
)

// When a batch script ends, Slurm kills the launcher and its sruns, but leaves their tasks' input open. The agents get only
// SIGTERM, which a user may also send to a job that goes on. So after that signal, a launcher must show that it lives.

// mostMissedBeats are counted, and not timed, so that a suspension is no silence.
const mostMissedBeats = 4

// expectBeats drops all streams if they are silent after a SIGTERM.
func (c *Contact) expectBeats() {
	term := make(chan os.Signal, 1)
	signal.Notify(term, syscall.SIGTERM)
	go func() {
		<-term
		c.change(func(s *control.State) { s.Signalled = true })
		go c.send() // which may wait for ever
		for c.missedBeats.Add(1) <= mostMissedBeats {
			time.Sleep(time.Second)
		}
		c.detach(func(io.Writer) bool { return true })
	}()
}

// WasSignalled reports whether the agent has had SIGTERM.
func (c *Contact) WasSignalled() bool {
	s, _, _ := c.now()
	return s.Signalled
}
