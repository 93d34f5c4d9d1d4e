package handover

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/treecache/internal/sys/procfs"
)

// A step is one round of a try. It is answered by an Objection.
type step uint8

const (
	undecided step = iota
	look
	hold
	// One of these is the last.
	resume
	giveBack
)

const (
	// fanOut is how many hosts one host passes each step on to.
	fanOut = 32
	// answerTime is how long a host has for a step, and hopTime how much longer for each level below it.
	answerTime, hopTime = 5 * time.Second, 500 * time.Millisecond
	// transitTime is allowed for a Request's way down the tree, by which its Age is short.
	transitTime = time.Second

	silence = "does not answer"
)

// limit is how long a host waits for its own part in s, and for so many hosts below it.
func (s step) limit(below int) time.Duration {
	limit := answerTime
	if s == giveBack {
		limit += dismissTime
	}
	for ; below > 0; below /= fanOut {
		limit += hopTime
	}
	return limit
}

// A party is a host and all below it, in one try.
type party struct {
	members []*member
	below   int
}

// A member is this host, or one that it calls. It takes its steps in order, however late.
type member struct {
	host    Host
	steps   chan step
	answers chan Objection
	silent  bool
}

func newMember(host Host, take func(step) Objection, end func()) *member {
	const mostSteps = 4
	m := &member{host: host, steps: make(chan step, mostSteps), answers: make(chan Objection, mostSteps)}
	go func() {
		defer end()
		for s := range m.steps {
			m.answers <- take(s)
		}
	}()
	return m
}

// newParty calls on the hosts below. Its caller must close it.
func (s *Server) newParty(t try, below []Host) party {
	p := party{[]*member{s.local(t)}, len(below)}
	for branch := range slices.Chunk(below, max(1, (len(below)+fanOut-1)/fanOut)) {
		p.members = append(p.members, s.remote(t, branch[0], branch[1:]))
	}
	return p
}

// take has all take a step at once, and returns the first objection.
func (p party) take(s step) (first Objection) {
	ctx, cancel := context.WithTimeout(context.Background(), s.limit(p.below))
	defer cancel()
	for _, m := range p.members {
		m.steps <- s
	}
	for _, m := range p.members {
		answer := m.await(ctx)
		if answer.Reason != "" {
			answer.Host = cmp.Or(answer.Host, m.host)
		}
		first = cmp.Or(first, answer)
	}
	return first
}

// await does not wait again for a member that has been silent.
func (m *member) await(ctx context.Context) Objection {
	if !m.silent {
		select {
		case answer := <-m.answers:
			return answer
		case <-ctx.Done():
			if m.silent = len(m.answers) == 0; !m.silent {
				return <-m.answers
			}
		}
	}
	return Objection{Reason: silence}
}

func (p party) close() {
	for _, m := range p.members {
		close(m.steps)
	}
}

// remote closes its connection at the first error, so a host never sees a step without all those before it.
func (s *Server) remote(t try, host Host, below []Host) *member {
	var (
		c   Conn
		err error
	)
	end := func() {
		if c != nil {
			_ = c.Close()
		}
	}
	return newMember(host, func(next step) (answer Objection) {
		if c == nil && err == nil {
			r := Request{Try: t, Below: below, Age: procfs.SinceBoot() - t.Launcher.Start}
			r.Try.Launcher, r.Try.Waiting, r.Try.Step = process{}, nil, nil
			ctx, cancel := context.WithTimeout(context.Background(), answerTime)
			defer cancel()
			c, err = s.dial(ctx, host.Address, r)
		}
		if err == nil {
			err = cmp.Or(c.Send(next), c.Receive(&answer, next.limit(len(below))+hopTime))
		}
		if err != nil {
			end()
			return Objection{Reason: silence}
		}
		return answer
	}, end)
}

// local has no Host, since only the host above knows this one's address.
func (s *Server) local(t try) *member {
	holds := false
	return newMember(Host{}, func(next step) Objection {
		var err error
		switch {
		case next == look:
			err = s.prefix.look(t.View)
		case next == hold:
			if holds = s.holding.TryLock(); !holds {
				err = errors.New("has yet to hear how an earlier try ended")
			} else if err = s.files.keep(heldFile, t); err == nil {
				err = s.prefix.hold(t.View)
			}
		case holds:
			s.carryOut(t, next)
		}
		if err != nil {
			return Objection{Reason: err.Error()}
		}
		return Objection{}
	}, func() {})
}

// carryOut ends this host's hold.
func (s *Server) carryOut(t try, outcome step) {
	defer s.holding.Unlock()
	if outcome == giveBack {
		_ = s.files.markOver(t.ID) // on this host, it only turns a late agent away
		s.prefix.giveBack(t.View)
	} else {
		s.prefix.resume(t.View)
	}
	s.files.forget(heldFile)
}

// follow takes part in the try that c has brought.
func (s *Server) follow(r Request, c Conn) {
	r.Try.Launcher.Start = procfs.SinceBoot() - r.Age - transitTime
	p := s.newParty(r.Try, r.Below)
	defer p.close()
	for next, inDoubt := undecided, false; next < resume; inDoubt = inDoubt || next == hold {
		if c.Receive(&next, 2*answerTime) != nil {
			if _ = c.Close(); inDoubt {
				p.take(s.askOutcome(r.Try))
			}
			return
		}
		_ = c.Send(p.take(next)) // or else receiving fails too
	}
}

// recoverHold ends one that an earlier listener has left.
func (s *Server) recoverHold() {
	if t := kept[try](s.files, heldFile); t != nil {
		s.holding.Lock()
		go func() { s.carryOut(*t, s.askOutcome(*t)) }()
	}
}

// askOutcome asks for as long as it takes.
func (s *Server) askOutcome(t try) (outcome step) {
	for ; ; time.Sleep(hopTime + rand.N(2*hopTime)) {
		if c, err := s.dial(context.Background(), t.Steward.Address, Request{Try: t, AsksOutcome: true}); err == nil {
			_, _ = c.Receive(&outcome, answerTime), c.Close() // or else it is undecided
		}
		if outcome != undecided {
			return outcome
		}
	}
}
