package fanout

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	width    = 8
	dialTime = 10 * time.Millisecond
)

// A host is simulated. Its task says its name, and then repeats its input.
type host struct {
	Server[string]
	alive context.Context
	kill  context.CancelFunc
	// pausedUntil is a Unix time in nanoseconds.
	pausedUntil, runs, dials, ends atomic.Int64
}

func (h *host) awaitResume() { time.Sleep(time.Until(time.Unix(0, h.pausedUntil.Load()))) }

// A pipeEnd is one host's end of a connection.
type pipeEnd struct {
	*host
	in, out chan frame
	open    context.Context
	close   context.CancelFunc
}

func (e pipeEnd) Send(value any) error {
	if e.awaitResume(); e.alive.Err() == nil {
		select {
		case e.out <- value.(frame):
		case <-e.open.Done():
		}
	}
	return e.open.Err()
}

func (e pipeEnd) Receive(value any, limit time.Duration) error {
	defer e.awaitResume()
	select {
	case *value.(*frame) = <-e.in:
		return nil
	case <-e.open.Done():
		return io.EOF
	case <-time.After(limit):
		return os.ErrDeadlineExceeded
	}
}

func (e pipeEnd) Close() error {
	e.close()
	return nil
}

// queue returns the ends of a channel with no bound.
func queue(ctx context.Context) (in, out chan frame) {
	in, out = make(chan frame), make(chan frame)
	go func() {
		for waiting := []frame{}; ctx.Err() == nil; {
			to, first := chan frame(nil), frame{}
			if len(waiting) > 0 {
				to, first = out, waiting[0]
			}
			select {
			case f := <-in:
				waiting = append(waiting, f)
			case to <- first:
				waiting = waiting[1:]
			case <-ctx.Done():
			}
		}
	}()
	return in, out
}

// A tree is a running one of simulated hosts.
type tree struct {
	top   *host
	hosts []*host
	input *Log
	heard map[string]string
	over  chan struct{}
}

func (w *tree) newHost(t *testing.T) *host {
	h := new(host)
	h.alive, h.kill = context.WithCancel(t.Context())
	h.Run = func(greeting string, args []string, input io.Reader, output io.Writer) {
		h.runs.Add(1)
		defer h.ends.Add(1)
		fmt.Fprint(output, greeting, args[0])
		for lines := bufio.NewScanner(input); lines.Scan(); {
			fmt.Fprint(output, " ", lines.Text())
		}
	}
	h.Dial = func(ctx context.Context, o Order[string]) (Conn, error) {
		h.dials.Add(1)
		number, _ := strconv.Atoi(o.Address)
		to := w.hosts[number]
		time.Sleep(dialTime)
		h.awaitResume()
		if to.awaitResume(); h.alive.Err() != nil || to.alive.Err() != nil || ctx.Err() != nil {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		open, closeIt := context.WithCancel(h.alive)
		context.AfterFunc(to.alive, closeIt)
		near, far := pipeEnd{host: h, open: open, close: closeIt}, pipeEnd{host: to, open: open, close: closeIt}
		near.out, far.in = queue(open)
		far.out, near.in = queue(open)
		go func() {
			defer closeIt()
			to.Serve(o, far)
		}()
		return near, nil
	}
	return h
}

func newTree(t *testing.T, size int) *tree {
	w := &tree{input: NewLog(), heard: map[string]string{}, over: make(chan struct{})}
	t.Cleanup(func() { time.Sleep(time.Hour) }) // in which all pauses and tasks end
	w.top = w.newHost(t)
	for range size {
		w.hosts = append(w.hosts, w.newHost(t))
	}
	return w
}

func (w *tree) branchesFrom(first int) (branches []Branch) {
	for i := first; i < min(first+width, len(w.hosts)); i++ {
		name := strconv.Itoa(i)
		branches = append(branches, Branch{name, name, []string{name}, w.branchesFrom((i + 1) * width)})
	}
	return branches
}

func (w *tree) run(leased bool) {
	defer close(w.over)
	Run(w.top.alive, w.top.Dial, Order[string]{ID: "one", Task: "I am ", Leased: leased}, w.branchesFrom(0), w.input, Output{
		Line: func(host, text string) { w.heard[host] += text },
		End:  func(host string) { w.heard[host] += "." },
	})
}

func TestTimeGrowsWithTheDepthAndNoHostHasMoreThanItsChildren(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTree(t, width+width*width+width*width*width)
		go w.run(false)
		time.Sleep(3 * dialTime)
		synctest.Wait()
		for _, h := range w.hosts {
			require.EqualValues(t, 1, h.runs.Load())
		}
		time.Sleep(3 * timeout)
		w.input.End()
		<-w.over
		for _, h := range append(w.hosts, w.top) {
			require.LessOrEqual(t, h.dials.Load(), int64(width))
		}
	})
}

func TestEachLiveHostRunsOnceAndMissesNoLineWhicheverOthersAreKilledOrPaused(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, w := rand.New(rand.NewPCG(seed, 0)), newTree(t, 150)
			for range 8 {
				h, at := w.hosts[random.IntN(20)], time.Duration(1+random.IntN(2)*random.IntN(10_000))*time.Millisecond
				if pause := time.Duration(random.IntN(15_000)) * time.Millisecond; random.IntN(2) == 0 {
					time.AfterFunc(at, func() { h.pausedUntil.Store(time.Now().Add(pause).UnixNano()) })
				} else {
					time.AfterFunc(at, h.kill)
				}
			}
			go w.run(false)
			for _, word := range []string{"a", "b", "c", "d"} {
				fmt.Fprintln(w.input, word)
				time.Sleep(8 * time.Second)
			}
			w.input.End()
			<-w.over
			for i, h := range w.hosts {
				if h.alive.Err() == nil {
					require.Equal(t, fmt.Sprintf("I am %d a b c d.", i), w.heard[strconv.Itoa(i)], "seed %d", seed)
					require.EqualValues(t, 1, h.runs.Load())
				}
			}
		})
	}
}

func TestHostsBelowOneThatStaysPausedHearAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTree(t, 100)
		go w.run(false)
		time.Sleep(time.Second)
		w.hosts[0].pausedUntil.Store(time.Now().Add(time.Minute).UnixNano())
		fmt.Fprintln(w.input, "stop")
		w.input.End()
		time.Sleep(2 * timeout)
		assert.EqualValues(t, 1, w.hosts[99].ends.Load())
		<-w.over
		assert.Equal(t, "I am 99 stop.", w.heard["99"])
	})
}

func TestEveryInputEndsWhenTheTopIsKilledOrOutstaysItsLease(t *testing.T) {
	for _, leased := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newTree(t, 100)
			go w.run(leased)
			if time.Sleep(time.Second); leased {
				w.top.pausedUntil.Store(time.Now().Add(time.Minute).UnixNano())
			} else {
				w.top.kill()
			}
			time.Sleep(time.Minute / 2)
			for _, h := range w.hosts {
				require.EqualValues(t, 1, h.ends.Load())
			}
		})
	}
}
