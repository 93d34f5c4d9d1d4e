package window

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	// A server of this interval serves 2,000 calls a second.
	interval  = ms / 2
	near, far = ms / 5, 20 * ms
	endless   = math.MaxInt
)

func withSeeds(t *testing.T, name string, s site, test func(*testing.T, site)) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
			s.random = rand.New(rand.NewPCG(seed, 0))
			test(t, s)
		})
	}
}

func TestOneJobGetsAllOfAnIdleServer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		site
		least float64
	}{
		"near":             {site{interval: interval, distance: near}, 1980},
		"near, busy cores": {site{interval: interval, distance: near, jitter: 10 * ms}, 1900},
		"far":              {site{interval: interval, distance: far}, 1900},
		"far, busy cores":  {site{interval: interval, distance: far, jitter: 10 * ms}, 1750},
		"far and slow":     {site{interval: 5 * ms, distance: far}, 190},
		"far, no limit":    {site{distance: far}, 10_000},
	} {
		withSeeds(t, name, c.site, func(t *testing.T, s site) {
			s.addJob(endless, nil)
			s.run(3 * time.Second)
			rate, _ := s.run(30 * time.Second)
			assert.Greater(t, rate, c.least)
		})
	}
}

func TestAWindowFillsAPathThatHasBecomeLonger(t *testing.T) {
	t.Parallel()
	withSeeds(t, "far", site{interval: interval, distance: near}, func(t *testing.T, s site) {
		s.addJob(endless, nil)
		s.run(s.about(drainEvery))
		s.distance = far
		s.run(3 * drainEvery)
		rate, _ := s.run(2 * drainEvery)
		assert.Greater(t, rate, 1900.0)
	})
}

func TestABystanderWaitsLittleLongerThanBesidePlainReaders(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		jobs, files      int
		distance, spread time.Duration
		load             float64
	}{
		"one job, 90% busy":     {1, endless, near, ms, 0.9},
		"one far job, 90% busy": {1, endless, far, ms, 0.9},
		"100 jobs":              {100, endless, near, time.Second, 0},
		"100 far jobs":          {100, endless, far, time.Second, 0},
		"100 that come in turn": {100, endless, near, 20 * time.Second, 0},
		"100 that come and go":  {100, 400, near, time.Minute, 0},
	} {
		withSeeds(t, name, site{interval: interval, distance: c.distance}, func(t *testing.T, idle site) {
			beside := func(start func(*site)) time.Duration {
				s := idle
				if s.addBystander(); c.load > 0 {
					s.addLoad(c.load)
				}
				for range c.jobs {
					s.after(time.Duration(s.random.Int64N(int64(c.spread))), func() { start(&s) })
				}
				s.run(c.spread)
				_, wait := s.run(time.Minute)
				return wait
			}
			var cached func(*site)
			cached = func(s *site) { s.addJob(c.files, func() { cached(s) }) }
			ratio := float64(beside(cached)) / float64(beside(func(s *site) { s.repeat(s.call) }))
			t.Logf("%.2f times as long", ratio)
			assert.Less(t, ratio, 1.25)
		})
	}
}

func TestAWindowHoldsWhatEndsWithinItsHorizonAndFourRoundTrips(t *testing.T) {
	for _, c := range []struct {
		roundTrip, each time.Duration
		want            float64
	}{{ms, 9 * ms, 12}, {ms, ms / 2, 112}, {time.Second, 10 * ms, 409}} {
		w, now := New(Config{Min: 12, Max: 1000, Horizon: 50 * ms}), time.Unix(0, 0)
		w.Observe(c.roundTrip+c.each, now)
		for range 5000 {
			for w.HasRoom(false, now) {
				w.Begin(1, now)
			}
			now = now.Add(c.each)
			w.End(1, now)
		}
		assert.InDelta(t, c.want, w.Size(), 1)
	}
}
