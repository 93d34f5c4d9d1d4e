package window

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

const ms = time.Millisecond

// A site is a simulated server, which serves calls in turn, and its users.
type site struct {
	// interval is the server's time for one call, and distance the round trip to it.
	interval, distance time.Duration
	// jitter is the mean wait for a core, which four in five of a job's calls have.
	jitter time.Duration

	random    *rand.Rand
	now, free time.Duration
	events    []event // the next last
	// served counts the jobs' calls. waited sums the times of a bystander's, and asked counts those.
	served, asked int
	waited        time.Duration
}

type event struct {
	at time.Duration
	do func()
}

func (s *site) time() time.Time { return time.Unix(0, int64(s.now)) }

func (s *site) after(d time.Duration, do func()) {
	at := s.now + d
	s.events = slices.Insert(s.events, sort.Search(len(s.events), func(i int) bool { return s.events[i].at <= at }), event{at, do})
}

func (s *site) about(mean time.Duration) time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(mean))
}

// run lets time pass, and returns the jobs' calls a second and the bystander's mean wait.
func (s *site) run(d time.Duration) (rate float64, wait time.Duration) {
	s.served, s.asked, s.waited = 0, 0, 0
	over := false
	for s.after(d, func() { over = true }); !over; {
		next := s.events[len(s.events)-1]
		s.events, s.now = s.events[:len(s.events)-1], next.at
		next.do()
	}
	return float64(s.served) / d.Seconds(), s.waited / time.Duration(max(s.asked, 1))
}

// call returns how long a call takes that is made now.
func (s *site) call() time.Duration {
	turn := max(s.free, s.now)
	s.free = turn + s.interval
	return turn - s.now + s.distance + s.about(50*time.Microsecond)
}

// repeat calls step again and again, each time after the pause that it returns.
func (s *site) repeat(step func() time.Duration) { s.after(step(), func() { s.repeat(step) }) }

func (s *site) addBystander() {
	s.repeat(func() time.Duration {
		took := s.call()
		s.asked, s.waited = s.asked+1, s.waited+took
		return s.about(100 * ms)
	})
}

// addLoad has calls that wait for no answer take a share of the server.
func (s *site) addLoad(share float64) {
	s.repeat(func() time.Duration { s.call(); return s.about(time.Duration(float64(s.interval) / share)) })
}

// addJob fetches so many files, each by three calls of which the last is timed, and then calls done.
func (s *site) addJob(files int, done func()) {
	w := New(Config{Min: 1, Max: 256, Horizon: time.Second, Target: ms, Interval: 200 * ms, Tolerance: 1.0 / 32})
	var fill func()
	var step func(left int)
	unfinished := files
	step = func(left int) {
		took := s.call()
		if s.random.IntN(5) > 0 {
			took += s.about(s.jitter)
		}
		s.after(took, func() {
			if s.served++; left > 1 {
				step(left - 1)
				return
			}
			w.Observe(took, s.time())
			w.End(1, s.time())
			if unfinished--; unfinished == 0 {
				done()
			}
			fill()
		})
	}
	fill = func() {
		for ; files > 0 && w.HasRoom(false, s.time()); files-- {
			w.Begin(1, s.time())
			step(3)
		}
	}
	fill()
}
