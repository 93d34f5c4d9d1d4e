package ledger

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// overTCP returns a function that carries messages to receive through a loopback socket.
func overTCP(t testing.TB, receive func([]byte)) (send func([]byte)) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	out, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	in, err := l.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { out.Close(); in.Close() })
	go func() {
		r := bufio.NewReader(in)
		for size, err := binary.ReadUvarint(r); err == nil; size, err = binary.ReadUvarint(r) {
			msg := make([]byte, size)
			if _, err := io.ReadFull(r, msg); err == nil {
				receive(msg)
			}
		}
	}()
	queue := make(chan []byte, 4096)
	go func() {
		for w := bufio.NewWriter(out); ; {
			select {
			case msg := <-queue:
				_, _ = w.Write(binary.AppendUvarint(nil, uint64(len(msg))))
				if _, _ = w.Write(msg); len(queue) == 0 {
					w.Flush()
				}
			case <-t.Context().Done():
				return
			}
		}
	}()
	return func(msg []byte) {
		select {
		case queue <- msg:
		default:
		}
	}
}

func reportLatency(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2].Microseconds()), "median-µs")
	b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(took[len(took)-1].Microseconds()), "max-µs")
}

func BenchmarkGrant(b *testing.B) {
	for _, nodes := range []int{1, 3, 5} {
		for _, callers := range []int{1, 64} {
			b.Run(fmt.Sprintf("nodes=%d/callers=%d", nodes, callers), func(b *testing.B) {
				_, root := startJobOver(b, nodes, overTCP).root()
				took := make([]time.Duration, b.N)
				var next atomic.Int64
				var calls sync.WaitGroup
				b.ResetTimer()
				for range callers {
					calls.Go(func() {
						for i := int(next.Add(1)) - 1; i < b.N; i = int(next.Add(1)) - 1 {
							start := time.Now()
							if err := root.Grant(b.Context(), idOf(i), 0); err != nil {
								b.Error(err)
							}
							took[i] = time.Since(start)
						}
					})
				}
				calls.Wait()
				reportLatency(b, took)
			})
		}
	}
}

// overSlowTCP is overTCP with a round trip of 2 ms.
func overSlowTCP(t testing.TB, receive func([]byte)) func([]byte) {
	type delayed struct {
		due time.Time
		msg []byte
	}
	line := make(chan delayed, 4096)
	go func() {
		for {
			select {
			case d := <-line:
				wait := unix.NsecToTimespec(int64(time.Until(d.due)))
				_ = unix.Nanosleep(&wait, nil) // Go's timers are a millisecond coarse
				receive(d.msg)
			case <-t.Context().Done():
				return
			}
		}
	}()
	return overTCP(t, func(msg []byte) { line <- delayed{time.Now().Add(time.Millisecond), msg} })
}

// BenchmarkLaunch makes 700 calls a second, as a launch does, and reports what
// one costs all members together.
func BenchmarkLaunch(b *testing.B) {
	listing := make([]byte, 1000)
	calls := map[string]func(*Council, item.ID) error{
		"grant":   func(c *Council, id item.ID) error { return c.Grant(b.Context(), id, 0) },
		"publish": func(c *Council, id item.ID) error { _, err := c.Publish(b.Context(), id, listing); return err },
	}
	networks := map[string]func(testing.TB, func([]byte)) func([]byte){"local": overTCP, "2ms": overSlowTCP}
	for _, call := range slices.Sorted(maps.Keys(calls)) {
		for _, network := range slices.Sorted(maps.Keys(networks)) {
			for _, nodes := range []int{1, 5, 32, 256} {
				b.Run(fmt.Sprintf("%s/%s/nodes=%d", call, network, nodes), func(b *testing.B) { pace(b, nodes, networks[network], calls[call]) })
			}
		}
	}
}

func pace(b *testing.B, nodes int, network func(testing.TB, func([]byte)) func([]byte), call func(*Council, item.ID) error) {
	var messages atomic.Int64
	_, root := startJobOver(b, nodes, func(t testing.TB, receive func([]byte)) func([]byte) {
		send := sync.OnceValue(func() func([]byte) { return network(t, receive) })
		return func(msg []byte) { messages.Add(1); send()(msg) }
	}).root()
	var before, after unix.Rusage
	var calls sync.WaitGroup
	took, began := make([]time.Duration, b.N), time.Now()
	messages.Store(0)
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
	for i := range took {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / 700)))
		calls.Go(func() {
			start := time.Now()
			assert.NoError(b, call(root, idOf(i)))
			took[i] = time.Since(start)
		})
	}
	calls.Wait()
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
	each := func(total int64, unit string) { b.ReportMetric(float64(total)/float64(b.N), unit) }
	each((after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1000, "cpu-µs/op")
	each(after.Nvcsw-before.Nvcsw, "sleeps/op")
	each(messages.Load(), "messages/op")
	reportLatency(b, took)
}

// BenchmarkLargestLedger times a new member's catching up with a million counts
// and 100 MB of values, and the grants made meanwhile.
func BenchmarkLargestLedger(b *testing.B) {
	const ids, values, callers = 1_000_000, 1000, 100
	j := startJobOver(b, 3, overTCP)
	n, root := j.root()
	var calls sync.WaitGroup
	for caller := range callers {
		calls.Go(func() {
			for i := caller; i < ids; i += callers {
				err := root.Grant(b.Context(), idOf(i), 0)
				if err == nil && i < values {
					_, err = root.Publish(b.Context(), idOf(i), make([]byte, 100_000))
				}
				if err != nil {
					b.Error(err)
				}
			}
		})
	}
	calls.Wait()
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)

	var took []time.Duration
	for incarnation := uint64(2); b.Loop(); incarnation++ {
		other := (n + 1) % 3
		require.NoError(b, j.councils[other].Load().Close())
		recruit := j.start(other, incarnation)
		for last := ids + len(took); recruit.Fetches(idOf(last)) == 0; {
			start := time.Now()
			require.NoError(b, root.Grant(b.Context(), idOf(ids+len(took)), 0))
			took = append(took, time.Since(start))
		}
	}
	b.ReportMetric(float64(memory.HeapAlloc)/3/(1<<20), "MiB/member")
	reportLatency(b, took)
}
