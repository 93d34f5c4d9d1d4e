package control

import (
	"context"
	"io"
	"net"
	"os"
	"reflect"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// dialTime is how long a real Dial waits for a host that is down.
const dialTime = 2500 * time.Millisecond

// returnTime is a Watch.Return.
const returnTime = 3 * time.Second

// A pipe is one end of a Conn in memory. Each end sends at most one value.
type pipe struct {
	in, out chan any
	closed  func()
}

func (p pipe) Send(value any) error {
	p.out <- value
	return nil
}

func (p pipe) Receive(value any, limit time.Duration) error {
	select {
	case sent, open := <-p.in:
		if !open {
			return io.EOF
		}
		reflect.ValueOf(value).Elem().Set(reflect.ValueOf(sent))
		return nil
	case <-time.After(limit):
		return os.ErrDeadlineExceeded
	}
}

func (p pipe) Close() error {
	p.closed()
	close(p.out)
	return nil
}

// A network has the trees of a job's hosts, and lastly the launcher's.
type network struct {
	trees []*Tree
	// shows says what a call to a host meets.
	shows func(place int) Presence

	mu sync.Mutex // guards the rest
	// These count each caller's calls: all, those that are open, and the most that have been.
	calls, open, mostOpen []int
	ended                 map[int]Ending
}

func newNetwork(hosts int, shows func(place int) Presence) *network {
	n := &network{shows: shows, ended: map[int]Ending{}}
	n.calls, n.open, n.mostOpen = make([]int, hosts+1), make([]int, hosts+1), make([]int, hosts+1)
	for own := range hosts + 1 {
		n.trees = append(n.trees, &Tree{
			Hosts: hosts, Own: own, HasRanks: always(false),
			Dial:  func(ctx context.Context, place int) (Conn, error) { return n.dial(ctx, own, place) },
			State: func(o Orders) State { return State{Seq: uint64(own), Barrier: o.Barrier} },
			End: func(e Ending) {
				n.mu.Lock()
				defer n.mu.Unlock()
				n.ended[own] = e
			},
		})
	}
	return n
}

func (n *network) count(caller, change int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.calls[caller] += max(change, 0)
	n.open[caller] += change
	n.mostOpen[caller] = max(n.mostOpen[caller], n.open[caller])
}

func (n *network) dial(ctx context.Context, caller, place int) (Conn, error) {
	n.count(caller, 1)
	closed := func() { n.count(caller, -1) }
	shows := n.shows(place)
	if shows == Present {
		there, back := make(chan any, 1), make(chan any, 1)
		go func() {
			far := pipe{there, back, func() {}}
			defer far.Close()
			n.trees[place].Serve(far)
		}()
		return pipe{back, there, closed}, nil
	}
	defer closed()
	if shows == Gone {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	select {
	case <-ctx.Done():
	case <-time.After(dialTime):
	}
	if shows == Down {
		return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
	}
	return nil, &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}
}

func placesBetween(first, end int) (places []int) {
	for place := first; place < end; place++ {
		places = append(places, place)
	}
	return places
}

func TestAQuestionReachesTwentyThousandHostsAndNoneCallsMany(t *testing.T) {
	const hosts = 20_000
	for name, shows := range map[string]func(int) Presence{
		"all are up": func(int) Presence { return Present },
		"a rack is down": func(place int) Presence {
			if place >= 100 && place < 100+257 {
				return Down
			}
			return Present
		},
		"one in a hundred has each fault": func(place int) Presence {
			if fault := Presence(place % 100); place >= width && fault >= Down && fault <= Gone {
				return fault
			}
			return Present
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, began := newNetwork(hosts, shows), time.Now()
				answers := n.trees[hosts].Ask(placesBetween(0, width), placesBetween(width, hosts), Orders{Barrier: 7, End: Now})
				assert.LessOrEqual(t, time.Since(began), dialTime+3*adoptAfter)
				synctest.Wait()
				require.Len(t, answers, hosts-width)
				for place, a := range answers {
					require.Equal(t, shows(place), a.Presence, "host %d", place)
					if a.Presence == Present {
						require.Equal(t, State{Seq: uint64(place), Barrier: 7}, a.State)
						require.Equal(t, Now, n.ended[place])
					}
				}
				for place := range hosts {
					require.LessOrEqual(t, n.mostOpen[place], mostCalls)
					require.Less(t, n.calls[place], 500)
				}
				assert.Equal(t, width, n.calls[hosts], "the launcher's")
				assert.Empty(t, n.ended[0], "a host that only passes the question on goes on serving")
			})
		})
	}
}

func TestALauncherWithNoRouteFindsNoHostToBeDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(4, func(int) Presence { return Down })
		assert.Empty(t, n.trees[4].Ask([]int{0, 1}, []int{2, 3}, Orders{Barrier: 1}))
	})
}

func TestOnlyAHostThatCannotBeReachedIsDown(t *testing.T) {
	for err, want := range map[error]Presence{
		&net.OpError{Op: "dial", Err: syscall.EHOSTUNREACH}:           Down,
		&net.OpError{Op: "dial", Err: syscall.EMFILE}:                 Unknown,
		&net.OpError{Op: "dial", Err: &net.DNSError{IsTimeout: true}}: Unknown,
		&net.OpError{Op: "read", Err: syscall.ECONNRESET}:             Gone,
		context.DeadlineExceeded:                                      Stalled,
	} {
		assert.Equal(t, want, presenceAfter(err), err)
	}
}

func TestPlacesAreShortIfMostOrFewHostsAreAmongThem(t *testing.T) {
	match := func(place int) bool { return place != 0 && place != 7 && place != 8 }
	p := PlacesWhere(20_000, match)
	assert.Equal(t, Places{1, 7, 9}, p)
	for place := range 20 {
		assert.Equal(t, match(place), p.Has(place))
	}
	assert.False(t, Places(nil).Has(0))
}

func TestOnlyALineOfOrdersIsTakenForOne(t *testing.T) {
	for _, o := range []Orders{{Seq: 1, Gap: "two\nlines {"}, {End: AfterRanks}} {
		got, ok := ParseOrders(o.Line())
		assert.True(t, ok)
		assert.Equal(t, o, got)
	}
	for _, line := range []string{"", "PASS\n", `{"Size":1}`, "+{", "stopped"} {
		_, ok := ParseOrders(line)
		assert.False(t, ok, line)
	}
}

func always(is bool) func() bool { return func() bool { return is } }

// linger has all hosts that are up linger, each when begins returns, and returns when each has left.
func (n *network) linger(t *testing.T, left []atomic.Bool, begins func(place int) (w Watch, lingers bool)) (times []time.Time) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for place := range left {
		all.Go(func() {
			if w, lingers := begins(place); lingers {
				n.trees[place].Linger(t.Context(), w)
				left[place].Store(true)
				mu.Lock()
				defer mu.Unlock()
				times = append(times, time.Now())
			}
		})
	}
	all.Wait()
	return times
}

func TestNoHostLeavesBeforeTheLastRankHasEnded(t *testing.T) {
	const hosts = 2*width + 4
	order := lingerOrder(hosts)
	const isAttended, hasRanks, isSilent = 0, 1, 2
	for name, c := range map[string]struct {
		// These are ranks in that order.
		last, since int
		gone        []int
	}{
		"the first host is last":      {last: 0},
		"it has ranks":                {last: 0, since: hasRanks},
		"it is silent":                {last: 0, since: isSilent},
		"a leaf is last":              {last: hosts - 1},
		"a leaf has ranks":            {last: hosts - 1, since: hasRanks},
		"a leaf is silent":            {last: hosts - 1, since: isSilent},
		"its parent is gone":          {last: hosts - 1, gone: []int{2}},
		"all hosts above it are gone": {last: hosts - 1, gone: []int{0, 2}},
		"the others' parents are":     {last: 0, gone: []int{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				saved := time.Now().Add(time.Minute)
				isSaving := func(place, since int) bool {
					return place == order[c.last] && c.since == since && time.Now().Before(saved)
				}
				left := make([]atomic.Bool, hosts)
				for _, rank := range c.gone {
					left[order[rank]].Store(true)
				}
				n := newNetwork(hosts, func(place int) Presence {
					switch {
					case left[place].Load():
						return Gone
					case isSaving(place, isSilent):
						return Down
					}
					return Present
				})
				for place := range hosts {
					n.trees[place].HasRanks = func() bool { return isSaving(place, hasRanks) }
				}
				times := n.linger(t, left, func(place int) (Watch, bool) {
					if isSaving(place, isAttended) || isSaving(place, isSilent) {
						time.Sleep(time.Until(saved))
					}
					return Watch{IsAttended: always(false), IsDismissed: always(false), Return: returnTime}, !left[place].Load()
				})
				latest := saved.Add(time.Second)
				if len(c.gone) > 0 || c.since == isSilent {
					latest = latest.Add(returnTime)
				}
				require.Len(t, times, hosts-len(c.gone))
				for _, when := range times {
					assert.WithinRange(t, when, saved, latest)
				}
			})
		})
	}
}

func TestHowLongHostsStayForOneThatNeverLingers(t *testing.T) {
	const grace = 3 * time.Second
	for name, c := range map[string]struct {
		shows      Presence
		back, want time.Duration
	}{
		"it is down":               {Down, 0, grace + longestSilence},
		"it is paused":             {Stalled, 0, grace + longestSilence},
		"it has ended":             {Gone, 0, grace},
		"it may be being replaced": {Gone, returnTime, grace + returnTime},
		"it believes in a launcher that has left": {Present, 0, grace},
	} {
		t.Run(name, func(t *testing.T) {
			for _, odd := range lingerOrder(2) {
				synctest.Test(t, func(t *testing.T) {
					n := newNetwork(2, func(place int) Presence {
						if place == odd {
							return c.shows
						}
						return Present
					})
					began := time.Now()
					n.trees[1-odd].Linger(t.Context(), Watch{always(false), always(true), grace, c.back})
					assert.GreaterOrEqual(t, time.Since(began), c.want)
					assert.LessOrEqual(t, time.Since(began), c.want+c.want/10+time.Second)
				})
			}
		})
	}
}

func TestHostsStayForTheRanksOfOneThatHasMissedItsLastOrders(t *testing.T) {
	for _, astray := range lingerOrder(2) {
		synctest.Test(t, func(t *testing.T) {
			n, saved := newNetwork(2, func(int) Presence { return Present }), time.Now().Add(time.Minute)
			n.trees[astray].HasRanks = func() bool { return time.Now().Before(saved) }
			n.trees[1-astray].Linger(t.Context(), Watch{IsAttended: always(false), IsDismissed: always(true)})
			assert.WithinRange(t, time.Now(), saved, saved.Add(time.Second))
		})
	}
}

func TestThousandsOfHostsLeaveWithNoneCallingMany(t *testing.T) {
	const hosts = 2000
	synctest.Test(t, func(t *testing.T) {
		left := make([]atomic.Bool, hosts)
		n := newNetwork(hosts, func(place int) Presence {
			if left[place].Load() {
				return Gone
			}
			return Present
		})
		began := time.Now()
		for _, when := range n.linger(t, left, func(int) (Watch, bool) { return Watch{always(false), always(true), lingerRound, 0}, true }) {
			require.WithinRange(t, when, began, began.Add(time.Second))
		}
		for place := range hosts {
			require.Less(t, n.calls[place], 500)
		}
	})
}
