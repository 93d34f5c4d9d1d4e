package ledger

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
