package window

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// vegas compares each answer with the mean of those that came alone, as the root's pace does.
type vegas struct {
	depth float64
	used  int
	alone time.Duration
}

func (v *vegas) HasRoom(bool, time.Time) bool { return v.used < int(v.depth) }
func (v *vegas) Begin(int64, time.Time)       { v.used++ }
func (v *vegas) End(int64, time.Time)         { v.used-- }
func (v *vegas) Observe(took time.Duration, _ time.Time) {
	if v.alone == 0 {
		v.alone = took
	} else if v.used <= 1 {
		v.alone += (min(took, 2*v.alone) - v.alone) / 8
	}
	if v.used > 1 && took > v.alone*3/2+ms/2 {
		v.depth = max(v.depth-1.0/16, 1)
	} else {
		v.depth = min(v.depth+0.25, 256)
	}
}

// BenchmarkDesigns prints, for each design, the jobs' calls a second and a bystander's wait over that beside plain readers.
func BenchmarkDesigns(*testing.B) {
	designs := []func() controller{
		func() controller { return New(Config{Min: 1, Max: 1, Horizon: ms}) },
		func() controller { return &vegas{depth: 1} },
		func() controller { return New(Config{Min: 1, Max: 256, Horizon: 10 * ms}) },
		func() controller {
			return New(Config{Min: 1, Max: 256, Horizon: time.Second, Interval: 200 * ms, Target: ms, Tolerance: 1.0 / 32})
		},
		func() controller {
			return New(Config{Min: 1, Max: 256, Horizon: time.Second, Interval: 200 * ms, Target: 2 * ms, Tolerance: 1.0 / 32})
		},
		func() controller {
			return New(Config{Min: 1, Max: 256, Horizon: time.Second, Interval: 200 * ms, Target: ms, Tolerance: 0.2})
		},
	}
	const near, far, endless = ms / 5, 20 * ms, math.MaxInt
	for _, c := range []struct {
		name               string
		site               site
		jobs, files, plain int
		spread             time.Duration
		load               float64
	}{
		{"idle", site{interval: ms / 2, distance: near}, 1, endless, 0, 1, 0},
		{"busy cores", site{interval: ms / 2, distance: near, jitter: 10 * ms}, 1, endless, 0, 1, 0},
		{"far", site{interval: ms / 2, distance: far}, 1, endless, 0, 1, 0},
		{"far, busy cores", site{interval: ms / 2, distance: far, jitter: 10 * ms}, 1, endless, 0, 1, 0},
		{"far, uncapped", site{distance: far}, 1, endless, 0, 1, 0},
		{"50% busy", site{interval: ms / 2, distance: near}, 1, endless, 0, 1, 0.5},
		{"90% busy", site{interval: ms / 2, distance: near}, 1, endless, 0, 1, 0.9},
		{"far, 50% busy", site{interval: ms / 2, distance: far}, 1, endless, 0, 1, 0.5},
		{"far, 90% busy", site{interval: ms / 2, distance: far}, 1, endless, 0, 1, 0.9},
		{"20 jobs", site{interval: ms / 2, distance: near}, 20, endless, 0, time.Second, 0},
		{"100 jobs", site{interval: ms / 2, distance: near}, 100, endless, 0, time.Second, 0},
		{"100 over 20 s", site{interval: ms / 2, distance: near}, 100, endless, 0, 20 * time.Second, 0},
		{"100, replaced", site{interval: ms / 2, distance: near}, 100, 200, 0, 20 * time.Second, 0},
		{"100, far", site{interval: ms / 2, distance: far}, 100, endless, 0, time.Second, 0},
		{"1 and 100 plain", site{interval: ms / 2, distance: near}, 1, endless, 100, time.Second, 0},
	} {
		fmt.Printf("%-16s", c.name)
		var plain time.Duration
		for i, design := range designs {
			s := c.site
			s.random = rand.New(rand.NewPCG(1, 0))
			s.addBystander()
			if c.load > 0 {
				s.addLoad(c.load)
			}
			for range c.plain {
				s.repeat(s.call)
			}
			var start func()
			start = func() { s.addJob(design(), c.files, start) }
			for range c.jobs {
				s.after(time.Duration(s.random.Int64N(int64(c.spread))), start)
			}
			rate, wait := s.run(2 * time.Minute)
			if i == 0 {
				plain = wait
			}
			fmt.Printf(" | %5.0f %5.2f", rate, float64(wait)/float64(plain))
		}
		fmt.Println()
	}
}
