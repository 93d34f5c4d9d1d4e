package bench

import (
	"context"
	"fmt"
	"time"

	"kestrel.example/treecache/testbed/standin"
)

// A bystander makes the calls of ls -l on 20 files, one after another, and then rests.
const bystanderCalls, bystanderRest = 21, 100 * time.Millisecond

// Waits are how long another user's commands took during a run.
type Waits struct {
	Count  int           `json:"count"`
	Mean   time.Duration `json:"mean_ns"`
	Median time.Duration `json:"median_ns"`
	Worst  time.Duration `json:"worst_ns"`
}

func (w Waits) String() string {
	return fmt.Sprintf("a bystander's ls -l took %d ms on average, %d at the median and %d at worst, of %d",
		w.Mean.Milliseconds(), w.Median.Milliseconds(), w.Worst.Milliseconds(), w.Count)
}

// standBy plays the bystander, if there is to be one, until stop is called. It ends the command that it has begun.
func (s *session) standBy(ctx context.Context) (stop func() (Waits, error)) {
	if !s.Bystander {
		return func() (Waits, error) { return Waits{}, nil }
	}
	var times []time.Duration
	var sum time.Duration
	running, cancel := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() {
		remote, err := standin.Dial(s.shelf.server, standin.Bystander)
		if err == nil {
			defer remote.Close()
		}
		for ; err == nil && running.Err() == nil; sleep(running, bystanderRest) {
			began := time.Now()
			for i := 0; i < bystanderCalls && err == nil; i++ {
				err = remote.Stat(ctx)
			}
			took := time.Since(began)
			times, sum = append(times, took), sum+took
		}
		ended <- err
	}()
	return func() (Waits, error) {
		cancel()
		err := <-ended
		return Waits{len(times), sum / time.Duration(max(len(times), 1)), quantile(times, 0.5), quantile(times, 1)}, err
	}
}
