package handover

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/sys/procfs"
)

// A steward waits from shortestPause to longestPause before it looks again: a tenth of the time for which
// the same objection has stood. So it finds the gap between two short steps, and spends little on a long one.
const shortestPause, longestPause = 5 * time.Millisecond, time.Second

// A steward leads the tries for the launch, if any, that was started on this host.
type steward struct {
	// running is the number of the try that is not yet decided, or 0.
	running atomic.Uint64
	// stuck says that the last try met a silent host, which another would only wait for again.
	stuck atomic.Bool

	mu      sync.Mutex // is held during a try, and guards the rest
	tenancy *Tenancy
	// finished says that its launcher has asked for the decision.
	finished bool
	// overSince is when the first try was made, by procfs.SinceBoot.
	overSince time.Duration
}

// outcomeOf reads the decision last, since that is written while the try still runs.
func (s *Server) outcomeOf(t try) step {
	switch {
	case s.steward.running.Load() == t.Number:
		return undecided
	case s.files.isOver(t.ID):
		return giveBack
	}
	return resume
}

// begin makes this host the steward of t.
func (s *Server) begin(t *Tenancy) error {
	s.steward.mu.Lock()
	defer s.steward.mu.Unlock()
	if s.steward.tenancy != nil {
		return errors.New("an earlier launch of this job has not given it back")
	}
	if err := s.files.keep(tenancyFile, t); err != nil {
		return err
	}
	s.steward.tenancy, s.steward.finished, s.steward.overSince = t, false, 0
	go s.keepTrying(t)
	return nil
}

// keepTrying takes over once t's launcher has ended. While one host objects, it troubles no other.
func (s *Server) keepTrying(t *Tenancy) {
	for t.Launcher.runs() {
		time.Sleep(longestPause / 10)
	}
	for !s.files.isOver(t.ID) {
		began := time.Now()
		objection := s.decide(t.ID, nil)
		if tried := time.Since(began); objection == (Objection{}) || !s.outwait(t, objection.Host) {
			time.Sleep(max(tried, shortestPause)) // no look shows the cause, and callers must get their turn
		}
	}
}

// outwait returns when a host has no objection, and reports whether it had one.
func (s *Server) outwait(t *Tenancy, host Host) bool {
	var last Objection
	for since := time.Now(); !s.files.isOver(t.ID); {
		began := time.Now()
		objection := s.lookAt(t, host)
		if objection == (Objection{}) {
			break
		} else if objection != last {
			last, since = objection, began
		}
		time.Sleep(min(max(shortestPause, time.Since(since)/10, time.Since(began)), longestPause))
	}
	return last != Objection{}
}

func (s *Server) lookAt(t *Tenancy, host Host) Objection {
	p := party{below: 1}
	if host == t.Hosts[0] {
		p.members = append(p.members, s.local(try{View: t.View}))
	} else {
		p.members = append(p.members, s.remote(try{View: t.View}, host, nil))
	}
	defer p.close()
	return p.take(look)
}

// decide makes one try, if the launch is over. It is if its ID is finished. Waiting are processes that wait for the answer.
func (s *Server) decide(finished string, waiting []process) Objection {
	st := &s.steward
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.tenancy == nil || finished != "" && finished != st.tenancy.ID {
		return Objection{}
	}
	v := st.tenancy.View
	if st.finished = st.finished || finished != ""; !st.finished && v.Launcher.runs() {
		return Objection{st.tenancy.Hosts[0], "runs its launcher"}
	}
	v.Waiting, st.overSince = slices.Concat(v.Waiting, waiting), cmp.Or(st.overSince, procfs.SinceBoot())
	return s.attempt(v)
}

// decideFor makes one try for a step that has come after the launch was over. Or else steps that follow each other closely would keep its view for ever.
func (s *Server) decideFor(srun, hook process) {
	st := &s.steward
	if st.stuck.Load() {
		return
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.tenancy == nil || st.overSince == 0 || srun.Start < st.overSince || st.stuck.Load() {
		return
	}
	v := st.tenancy.View
	if v.Step = []process{srun, hook}; s.prefix.look(v) == nil { // most steps of a farm trouble no other host
		s.attempt(v)
	}
}

// attempt makes one try. Its caller holds s.steward.mu.
func (s *Server) attempt(v View) (objection Objection) {
	st := &s.steward
	defer func() { st.stuck.Store(objection.Reason == silence) }()
	t := try{v, rand.Uint64() | 1, st.tenancy.Hosts[0]}
	p := s.newParty(t, st.tenancy.Hosts[1:])
	defer p.close()
	if objection = s.prepare(t, p); objection != (Objection{}) {
		p.take(resume)
		objection.Host = cmp.Or(objection.Host, t.Steward)
		return objection
	}
	p.take(giveBack)
	st.tenancy = nil
	s.files.forget(tenancyFile)
	return objection
}

// prepare decides to give the prefix back, unless it returns an objection.
func (s *Server) prepare(t try, p party) Objection {
	s.steward.running.Store(t.Number)
	defer s.steward.running.Store(0)
	for _, next := range []step{look, hold, look} {
		if objection := p.take(next); objection != (Objection{}) {
			return objection
		}
	}
	if err := s.files.markOver(t.ID); err != nil {
		return Objection{Reason: "cannot write the decision down: " + err.Error()}
	}
	return Objection{}
}

// recoverTenancy takes up one that an earlier listener has left.
func (s *Server) recoverTenancy() error {
	if t := kept[Tenancy](s.files, tenancyFile); t != nil && !s.files.isOver(t.ID) {
		return s.begin(t)
	}
	return nil
}
