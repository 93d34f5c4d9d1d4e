package launch

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/launch/scratch"
)

// When a batch script ends, Slurm kills the launcher and its sruns, but leaves their tasks' input open. The agents get only
// SIGTERM, which a user may also send to a job that goes on. So after that signal, a launcher must show that it lives.

const (
	// signalled is what an agent then says, and stillHere the launcher's answer, every beatTime from then on.
	signalled stage = "signalled"
	stillHere topic = topicMark + "here"
	beatTime        = time.Second
	// mostMissedBeats are counted, and not timed, so that a suspension is no silence.
	mostMissedBeats = 4
)

// beat returns when the agents have their last word.
func (f *Fleet) beat() {
	for ; !f.isStopping(); time.Sleep(beatTime) {
		f.bulletin.post(stillHere, "", "")
	}
}

// A silence counts the beats for which nothing has been written to it.
type silence struct{ atomic.Int32 }

func (s *silence) Write(p []byte) (int, error) {
	s.Store(0)
	return len(p), nil
}

// RunAsTask is Run with an input that also ends if the launcher is silent after a SIGTERM. It then clears up after that launcher too.
func (a Agent) RunAsTask(input io.Reader, output *os.File) bool {
	var missed silence
	heard, w := io.Pipe()
	go func() {
		_, err := io.Copy(io.MultiWriter(&missed, w), input)
		w.CloseWithError(err)
	}()
	term := make(chan os.Signal, 1)
	signal.Notify(term, syscall.SIGTERM)
	var wasSignalled atomic.Bool
	go func() {
		<-term
		wasSignalled.Store(true)
		go fmt.Fprintln(output, tagOf(a.Dir).line(message{signalled, a.Host, ""})) //nolint:errcheck // then no beat comes
		for missed.Add(1) <= mostMissedBeats {
			time.Sleep(beatTime)
		}
		_ = w.Close()
	}()
	well := a.Run(heard, output)
	if wasSignalled.Load() {
		scratch.Discard(Cache{Dir: a.Dir}.launcherDir())
	}
	return well
}
