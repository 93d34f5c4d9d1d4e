package launch

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/verdict"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// maxLogLines bounds what hosts add to the job's output, whatever their number.
	maxLogLines = 100
	// exitGrace is how long a command that is not needed gets to end by itself.
	exitGrace = 500 * time.Millisecond
)

// runAgents runs c, which starts the agents of r's hosts if r is complete, until it ends. Cancel must end c.
func (f *Fleet) runAgents(c *exec.Cmd, cancel context.CancelFunc, r *hosts.Roll, seed bool) {
	defer cancel()
	input, output := hosts.Start(c, f.allocation.InSteps())
	go func() {
		isComplete := false
		select {
		case isComplete = <-r.Complete:
		case <-f.stopping:
		}
		if isComplete {
			f.feed(input, seed)
		}
		_ = input.Close()
		if !isComplete { // c would wait long for a host that does not answer
			<-f.stopping
			cancel()
		}
	}()
	var why string
	go func() {
		defer close(r.Answers)
		why = f.hear(output, r)
	}()
	left := r.Call()
	f.markFailed(left, why)
}

// hear handles the lines of output. It returns the last that was no message, as the likeliest reason for their end, or else the command's exit status.
func (f *Fleet) hear(output io.Reader, r *hosts.Roll) (why string) {
	var err error
	for lines := bufio.NewReader(output); err == nil; {
		var line string
		line, err = lines.ReadString('\n')
		line = strings.TrimSpace(line)
		if m, ok := tagOf(f.Dir).parse(line); ok {
			f.handle(m)
			if m.stage == reachable {
				f.steps.note(m.detail)
				r.Answers <- m.host
			}
		} else if r.InDoubt.Load() {
			why = "Slurm could not start a task there" // srun's own words are about the tasks that it then kills
		} else if line != "" {
			why = line
			if !hosts.RoutineLines.MatchString(line) {
				f.forward(line)
			}
		}
	}
	return cmp.Or(why, err.Error())
}

// markFailed notes that nothing more will come from hosts.
func (f *Fleet) markFailed(hosts []string, why string) {
	for _, host := range hosts {
		if !f.isStopping() {
			f.track(message{failed, host, why})
		}
	}
}

// track notes a host's stage, and reports whether the job has just lost that host. Failures during the
// start are shown by Fleet.await, and later ones here.
func (f *Fleet) track(m message) (lost bool) {
	isNews := f.tracker.record(m, time.Now())
	if !isNews || m.stage != failed || !f.serving.Load() {
		return false
	}
	f.NoteLoss()
	f.desk.NoteDeaf(m.host)
	f.forward("lost touch with " + m.host + ": " + m.detail)
	return true
}

// handle acts on a host's message.
func (f *Fleet) handle(m message) {
	switch {
	case m.stage == inState:
		pieces, _ := f.pieces.LoadOrStore(m.host, new(control.Pieces))
		f.hearState(m, pieces.(*control.Pieces))
		return
	case m.stage == harmed:
		f.desk.Note(func(j *verdict.Job) { j.Harm = cmp.Or(j.Harm, m.host+": "+m.detail) })
		return
	case f.isStopping():
	case m.stage == failed: // only a host that is up can say so
		f.desk.NoteHost(m.host, func(h *verdict.Host) { h.WasBare, h.Reason = true, cmp.Or(h.Reason, m.detail) })
	case m.stage == ready:
		f.desk.NoteHost(m.host, func(h *verdict.Host) { h.Ready = true })
	}
	if !f.track(m) {
		return
	}
	const mostUnclean = 10
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isStopping() && len(f.unclean) < mostUnclean {
		f.unclean = append(f.unclean, fmt.Errorf("%s did not end cleanly: %s", m.host, m.detail))
	}
}

func (f *Fleet) hearState(m message, pieces *control.Pieces) {
	f.mu.Lock()
	s, whole := pieces.Add(m.detail)
	f.mu.Unlock()
	if whole {
		f.desk.Hear(m.host, s)
	}
}

func (f *Fleet) isStopping() bool { return timed.IsClosed(f.stopping) }

// forward shows the user what a host has said.
func (f *Fleet) forward(line string) {
	if f.isStopping() {
		return // hosts would only report that their peers have gone
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.logged++
	switch {
	case f.logged <= maxLogLines:
		f.notify("%s", strings.Replace(line, "treecache: ", "", 1))
	case f.logged == maxLogLines+1:
		f.notify("further messages from hosts are left out")
	}
}
