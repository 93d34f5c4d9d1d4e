package launch

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/verdict"
	"kestrel.example/treecache/internal/launch/hosts"
)

const (
	// maxLogLines bounds what hosts add to the job's output, whatever their number.
	maxLogLines = 100
	// exitGrace is how long a command that is not needed gets to end by itself.
	exitGrace = 500 * time.Millisecond
)

// runAgents runs c, which starts the agents of r's hosts if r is complete, until it ends.
func (f *Fleet) runAgents(c *exec.Cmd, r *hosts.Roll, seed bool) {
	input, err := c.StdinPipe()
	if err != nil {
		f.markFailed(r.Hosts, err.Error())
		return
	}
	var why string
	go func() {
		defer close(r.Answers)
		why = f.follow(c, r, func() {
			select {
			case complete := <-r.Complete:
				if complete {
					f.feed(input, seed)
					_ = input.Close()
					return // c gets time to clean up
				}
			case <-f.stopping:
			}
			_ = input.Close()
			<-f.stopping
			terminate(c)
		})
	}()
	left := r.Call()
	f.markFailed(left, why)
}

// terminate ends c, which would otherwise wait long for a host that does not answer.
func terminate(c *exec.Cmd) {
	_ = c.Cancel()
	time.AfterFunc(exitGrace, func() { _ = c.Process.Kill() })
}

// follow starts c, calls control in the background, and handles c's output until it ends. It returns
// the last line that was no message, as the likeliest reason for the end, or else c's exit status.
func (f *Fleet) follow(c *exec.Cmd, r *hosts.Roll, control func()) (why string) {
	output, w := io.Pipe()
	var err error
	wait := c.Wait
	if f.allocation.InSteps() {
		wait, err = hosts.StartThroughTee(c, w)
	} else {
		c.Stdout, c.Stderr = w, w
		err = c.Start()
	}
	if err != nil {
		return err.Error()
	}
	go control()
	go func() { w.CloseWithError(wait()) }()
	why, err = f.hear(output, r)
	return cmp.Or(why, filepath.Base(c.Path)+" ended: "+err.Error())
}

// hear handles the lines of output. It returns the last that was no message, and why there are no more.
func (f *Fleet) hear(output io.Reader, r *hosts.Roll) (why string, err error) {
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
	return why, err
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
	f.noteLoss()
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

func (f *Fleet) isStopping() bool { return isClosed(f.stopping) }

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
