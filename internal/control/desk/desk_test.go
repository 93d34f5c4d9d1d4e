package desk

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/runs"
	"kestrel.example/treecache/internal/control/verdict"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/timed"
)

// A fakeJob is a Launch, and plays its hosts.
type fakeJob struct {
	*Desk
	trees []*control.Tree
	// noRoute says that the launcher cannot reach the hosts' ports.
	noRoute bool
	// walled, if not 0, is the place of a host that only a shell can reach.
	walled int
	// noShells says that the launcher's ssh fails, for any host.
	noShells bool
	// mayRunOn is what RanOtherSteps was given.
	mayRunOn []string
	// endings, refusing and told have what hosts have been told by way of the tree.
	endings, refusing, told sync.Map

	mu     sync.Mutex // guards the rest
	states []control.State
	// silent has the hosts whose streams are, and what each shows when it is asked afresh.
	silent                      map[int]control.Presence
	shells, running, mostAtOnce int
	orders                      control.Orders
}

func startJob(t *testing.T, hosts int, wraps bool, late ...string) *fakeJob {
	f := &fakeJob{states: make([]control.State, hosts), silent: map[int]control.Presence{}}
	var names []string
	for place := range hosts {
		names = append(names, fmt.Sprint("n", place))
		f.trees = append(f.trees, &control.Tree{Dial: f.dial, Own: place, Take: func(o control.Orders) { f.told.Store(place, o) }, End: func(e control.Ending) { f.endings.Store(place, e) }, State: func(o control.Orders) control.State {
			if o.RefuseRanks {
				f.refusing.Store(place, true)
			}
			return f.change(place, func(s *control.State) { s.Barrier = o.Barrier })
		}})
	}
	f.Desk = New(f, &control.Tree{Dial: func(ctx context.Context, place int) (control.Conn, error) {
		if f.noRoute {
			return nil, timeOut(ctx, "dial")
		}
		return f.dial(ctx, place)
	}}, names, true)
	f.Note(func(j *verdict.Job) { j.Wraps = wraps })
	f.Begin("/prefix", late)
	go f.CopyOrders(f, t.Context().Done())
	go f.Relay(t.Context().Done())
	return f
}

func (f *fakeJob) change(place int, change func(*control.State)) control.State {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.states[place].Seq++
	change(&f.states[place])
	return f.states[place]
}

// update has a host send its state on its stream.
func (f *fakeJob) update(place int, change func(*control.State)) {
	s := f.change(place, change)
	if _, isSilent := f.shows(place); !isSilent {
		f.Hear(f.names[place], s)
	}
}

func (f *fakeJob) silence(place int, shows control.Presence) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.silent[place] = shows
}

func (f *fakeJob) shows(place int) (_ control.Presence, isSilent bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p, isSilent := f.silent[place]; isSilent {
		return p, true
	}
	return control.Present, false
}

// Write is all hosts' input.
func (f *fakeJob) Write(line []byte) (int, error) {
	o, _ := control.ParseOrders(string(line))
	f.mu.Lock()
	isNew := o.Barrier > f.orders.Barrier
	f.orders = o
	f.mu.Unlock()
	for place := range f.names {
		if _, isSilent := f.shows(place); isNew && !isSilent {
			f.update(place, func(s *control.State) { s.Barrier = o.Barrier })
		}
	}
	return len(line), nil
}

// heard returns the orders that hosts have, once nothing more happens.
func (f *fakeJob) heard() control.Orders {
	synctest.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.orders
}

func (*fakeJob) Attached(hosts []string) []string { return hosts }
func (*fakeJob) HadAgent(string) bool             { return true }

func (f *fakeJob) ShellsWork(up []string) bool { return !f.noShells && len(up) > 0 }

func (f *fakeJob) RanOtherSteps(up []string) bool {
	f.mayRunOn = up
	return false
}

func (f *fakeJob) AskByShell(host string, o control.Orders) control.Presence {
	count := func(change int) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.shells, f.running = f.shells+max(change, 0), f.running+change
		f.mostAtOnce = max(f.mostAtOnce, f.running)
	}
	count(1)
	defer count(-1)
	if f.noShells {
		return control.Down
	}
	place := f.places[host]
	shows, _ := f.shows(place)
	switch shows {
	case control.Present:
		f.Hear(host, f.change(place, func(s *control.State) { s.Barrier = o.Barrier }))
		return control.Gone
	case control.Gone:
		time.Sleep(time.Second)
	default:
		time.Sleep(answerTime)
	}
	return shows
}

func timeOut(ctx context.Context, op string) error {
	_ = timed.Sleep(ctx, 2500*time.Millisecond)
	return &net.OpError{Op: op, Err: os.ErrDeadlineExceeded}
}

func (f *fakeJob) dial(ctx context.Context, place int) (control.Conn, error) {
	if place > 0 && place == f.walled {
		return nil, timeOut(ctx, "dial")
	}
	switch shows, _ := f.shows(place); shows {
	case control.Down:
		return nil, timeOut(ctx, "dial")
	case control.Stalled:
		return nil, timeOut(ctx, "read")
	case control.Gone:
		return nil, syscall.ECONNREFUSED
	default:
		there, back := make(chan any, 1), make(chan any, 1)
		go f.trees[place].Serve(pipe{there, back})
		return pipe{back, there}, nil
	}
}

type pipe struct{ in, out chan any }

func (p pipe) Send(value any) error { p.out <- value; return nil }
func (pipe) Close() error           { return nil }

func (p pipe) Receive(value any, limit time.Duration) error {
	select {
	case sent := <-p.in:
		reflect.ValueOf(value).Elem().Set(reflect.ValueOf(sent))
		return nil
	case <-time.After(limit):
		return io.ErrNoProgress
	}
}

func (f *fakeJob) stop() error {
	f.Poll(true)
	f.Dismiss(control.Now)
	return f.Job().Judge()
}

func TestSilentHostsThatNeverHadARankFailNoJobAndCostSeconds(t *testing.T) {
	for _, size := range []struct{ hosts, silent int }{{9600, 256}, {9600, 257}, {10_624, 10}, {20_000, 10}, {20_000, 2000}} {
		for _, wraps := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				f, began := startJob(t, size.hosts, wraps), time.Now()
				for place := range size.silent {
					f.silence(11+place, control.Down)
				}
				require.NoError(t, f.stop(), "%+v", size)
				shells := 0
				if !wraps { // see TestAHostThatIsUpFailsAScriptThoughOnlyAShellCanReachIt
					shells = size.silent
				}
				batches := time.Duration((shells + mostFutileShells - 1) / mostFutileShells)
				assert.Less(t, time.Since(began), 6*time.Second+batches*answerTime, "%+v", size)
				assert.Equal(t, shells, f.shells, "%+v", size)
				t.Logf("%+v: %v", size, time.Since(began))
			})
		}
	}
}

func TestOfManySilentHostsOnlyOneThatIsUpFailsAScript(t *testing.T) {
	const hosts = 513
	for _, noRoute := range []bool{false, true} {
		for last, want := range map[control.Presence]string{control.Down: "", control.Present: "", control.Gone: "n512 was up without its cache"} {
			synctest.Test(t, func(t *testing.T) {
				f := startJob(t, hosts, false)
				f.noRoute = noRoute
				for place := 1; place < hosts; place++ {
					f.silence(place, control.Down)
				}
				f.silence(hosts-1, last)
				if err := f.stop(); want == "" {
					assert.NoError(t, err)
				} else {
					assert.ErrorContains(t, err, want)
				}
				assert.LessOrEqual(t, f.mostAtOnce, map[bool]int{true: mostShells, false: mostShells + mostFutileShells}[noRoute])
			})
		}
	}
}

func TestAHostThatIsUpFailsAScriptThoughOnlyAShellCanReachIt(t *testing.T) {
	const hosts = 2 * mostFutileShells
	for _, down := range []int{0, hosts - 2} {
		synctest.Test(t, func(t *testing.T) {
			f := startJob(t, hosts, false)
			f.walled = hosts - 1
			for place := range down {
				f.silence(1+place, control.Down)
			}
			f.silence(f.walled, control.Gone)
			assert.ErrorContains(t, f.stop(), fmt.Sprintf("n%d was up without its cache", f.walled), "%d are down", down)
		})
	}
}

func TestASilentShellCountsOnlyWhileAnotherAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		shows              control.Presence
		wraps, late, fails bool
	}{
		"its port refuses":          {shows: control.Gone, fails: true},
		"all ranks are wrapped":     {shows: control.Gone, wraps: true},
		"no host can reach it":      {shows: control.Down},
		"it is paused":              {shows: control.Stalled},
		"it is paused as it starts": {shows: control.Stalled, late: true, fails: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := startJob(t, 3, c.wraps)
			f.NoteHost("n2", func(h *verdict.Host) { h.Late = c.late })
			f.noShells = true
			f.silence(2, c.shows)
			assert.Equal(t, c.fails, f.stop() != nil, name)
		})
	}
}

func TestAHostThatNoShellCouldAskIsAskedAgainForTheNextRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startJob(t, 3, false)
		f.silence(2, control.Gone)
		f.noShells = true
		f.checkUpTo(1)
		assert.Contains(t, f.heard().Gap, "n2 may have been up without its cache")
		f.silence(2, control.Down)
		f.checkUpTo(2)
		assert.Empty(t, f.heard().Gap)
		assert.NoError(t, f.stop())
	})
}

func TestARunHasItsVerdictInTimeHoweverManyHostsAreDown(t *testing.T) {
	const hosts = 300
	synctest.Test(t, func(t *testing.T) {
		f, began := startJob(t, hosts, false), time.Now()
		for place := hosts / 2; place < hosts; place++ {
			f.update(place, func(s *control.State) { s.Used = true })
			f.silence(place, control.Down)
		}
		f.checkUpTo(2) // as many as a run on another host waits for
		assert.Less(t, time.Since(began), runs.Patience)
	})
}

func TestAnErrorBehindASilentStreamFailsTheJob(t *testing.T) {
	for _, noRoute := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := startJob(t, 300, true)
			f.noRoute = noRoute
			for place := 1; place < 300; place++ {
				f.silence(place, control.Present)
			}
			f.update(299, func(s *control.State) { s.Failure = "a rank could not read" })
			assert.EqualError(t, f.stop(), "n299: a rank could not read")
			assert.Equal(t, noRoute, f.shells > 0)
		})
	}
}

func TestNoMoreHostsAreAskedOnceOneHasFailedTheJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startJob(t, 1000, true)
		for place := 1; place < 1000; place++ {
			f.update(place, func(s *control.State) { s.Occupied = true })
			f.silence(place, control.Gone)
		}
		assert.ErrorContains(t, f.stop(), "n1 was lost while ranks were using")
		assert.Equal(t, mostShells, f.shells)
	})
}

func TestAPausedAgentFailsAScriptOnlyIfItWasNeverReady(t *testing.T) {
	for _, late := range [][]string{nil, {"n1"}} {
		synctest.Test(t, func(t *testing.T) {
			f := startJob(t, 2, false, late...)
			f.silence(1, control.Stalled)
			f.checkUpTo(1)
			f.Hear("n1", control.State{Seq: 1, Barrier: 1}) // it wakes, and is paused again
			f.checkUpTo(2)
			assert.Equal(t, late != nil, f.heard().Gap != "", "late: %v", late)
			assert.Equal(t, late != nil, f.stop() != nil, "late: %v", late)
		})
	}
}

func TestRunsWaitOnlyOnceForAHostThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startJob(t, 3, false)
		f.silence(2, control.Down)
		f.checkUpTo(1)
		began := time.Now()
		f.checkUpTo(2)
		assert.Less(t, time.Since(began), time.Second)
	})
}

func TestAHostThatWasSilentFailsLaterRunsOnceItIsUpWithoutItsCache(t *testing.T) {
	for _, first := range []control.Presence{control.Down, control.Stalled} {
		synctest.Test(t, func(t *testing.T) {
			f := startJob(t, 4, false)
			f.silence(2, control.Down)
			f.silence(3, first)
			f.checkUpTo(1)
			assert.Empty(t, f.heard().Gap)
			f.silence(3, control.Gone)
			f.checkUpTo(2)
			assert.Contains(t, f.heard().Gap, "n3 was up without its cache")
		})
	}
}

func TestEveryHostRefusesRanksAndIsCountedBeforeAnyIsDismissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startJob(t, 3, true)
		f.silence(2, control.Present)
		f.update(2, func(s *control.State) { s.Occupied = true })
		f.Poll(true)
		assert.True(t, f.heard().RefuseRanks)
		_, refuses := f.refusing.Load(2)
		_, isDismissed := f.endings.Load(2)
		assert.True(t, refuses)
		assert.False(t, isDismissed)
		assert.True(t, f.HasRanks())

		f.Dismiss(control.AfterRanks)
		synctest.Wait()
		ending, _ := f.endings.Load(2)
		assert.Equal(t, control.AfterRanks, ending)
		assert.NoError(t, f.Job().Judge())
	})
}

func TestARunThatEndsAfterTheLastOrdersIsNotPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startJob(t, 2, false)
		require.NoError(t, f.Ending("EARLY", false))
		require.NoError(t, f.stop())
		assert.Equal(t, runs.ErrNoWord, f.Ending("LATE", false))
	})
}

func TestAfterThePollOnlyAHostThatAnsweredItIsAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startJob(t, 3, true)
		f.silence(0, control.Stalled)
		f.silence(2, control.Down)
		f.Poll(true)
		assert.Equal(t, []string{"n1"}, f.mayRunOn)
	})
}

func TestAnOlderStateChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startJob(t, 1, true)
		f.Hear("n0", control.State{Seq: 2, Occupied: true})
		f.Hear("n0", control.State{Seq: 1})
		f.Hear("stranger", control.State{Seq: 3, Failure: "any"})
		assert.True(t, f.HasRanks())
		assert.False(t, f.IsHarmed())
	})
}

func TestOnlyALiveRunIsRuledToFailAndARulingEndsWithItsRun(t *testing.T) {
	const far, ended job.RunID = "FAR", "ENDED"
	synctest.Test(t, func(t *testing.T) {
		f := startJob(t, 2, false)
		f.update(0, func(s *control.State) { s.Running = []job.RunID{far} })
		assert.Zero(t, f.heard().Seq, "a job that goes well needs no orders")
		f.update(1, func(s *control.State) {
			s.Errors = []control.Error{{Since: s.Seq, Runs: job.RunsOf(far, ended), Why: "EIO"}}
		})
		assert.Equal(t, map[job.RunID]control.Ruling{
			far: {Failing: true, Why: "n1: EIO"}, ended: {Why: "n1: EIO"}, control.LaunchersRun: {Failing: true},
		}, f.heard().Rulings)

		f.update(0, func(s *control.State) { s.Ending = slices.Clone(s.Running) })
		assert.Equal(t, control.Ruling{Why: "n1: EIO"}, f.heard().Rulings[far], "its host may have missed the first ruling")
		f.update(0, func(s *control.State) { s.Running, s.Ending = nil, nil })
		assert.NotContains(t, f.heard().Rulings, far)

		f.update(0, func(s *control.State) { s.Running = []job.RunID{"LATER"} })
		f.update(1, func(*control.State) {})
		assert.NotContains(t, f.heard().Rulings, job.RunID("LATER"), "an error that is repeated is no new one")
		assert.EqualError(t, f.stop(), "n1: EIO")
	})
}

func TestTheLauncherWaitsForHostsToCleanUpButNotForTheDead(t *testing.T) {
	for shows, want := range map[control.Presence]bool{control.Down: true, control.Stalled: false} {
		synctest.Test(t, func(t *testing.T) {
			f := startJob(t, 2, true)
			f.silence(1, shows)
			require.NoError(t, f.stop())
			assert.False(t, f.AwaitsOnlyTheDead())
			f.update(0, func(s *control.State) { s.Ended = true })
			assert.Equal(t, want, f.AwaitsOnlyTheDead())
		})
	}
}

func TestHostsThatNoLongerHearTheirStreamGetTheirOrdersByTheTree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts, down = 600, 100
		f := startJob(t, hosts, true)
		for place := 3; place < hosts; place++ {
			f.silence(place, control.Present)
		}
		f.silence(down, control.Down)
		f.checkUpTo(1)
		time.Sleep(time.Minute)
		began := time.Now()
		f.checkUpTo(2)
		assert.Less(t, time.Since(began), stragglerWait, "only the first barrier waits for their streams")
		synctest.Wait()
		for place := 3; place < hosts; place++ {
			if o, told := f.told.Load(place); place != down && assert.True(t, told, place) {
				assert.EqualValues(t, 2, o.(control.Orders).Passed, place)
			}
		}
		require.NoError(t, f.stop())
		synctest.Wait()
		ending, _ := f.endings.Load(hosts - 1)
		assert.Equal(t, control.Now, ending)
	})
}
