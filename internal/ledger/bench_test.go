package ledger

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/topology"
)

// openJob returns the leader of a job in this process, whose messages go through channels.
func openJob(t testing.TB, nodes int, messages *atomic.Int64) *Ledger {
	hosts, inboxes := make([]string, nodes), make([]chan mail, nodes)
	for i := range inboxes {
		inboxes[i] = make(chan mail, 1024)
	}
	var leader *Ledger
	for i := nodes - 1; i >= 0; i-- {
		l := Open(Config{
			Self: topology.Node(i), Hosts: hosts, MaxFetches: 3, Region: NewHeap(Voter), Log: slog.Default(),
			Send: func(to topology.Node, msg []byte) {
				messages.Add(1)
				select {
				case inboxes[to] <- mail{i, int(to), msg}:
				default:
				}
			},
		})
		t.Cleanup(l.Close)
		go func() {
			for {
				select {
				case m := <-inboxes[i]:
					l.Receive(topology.Node(m.from), m.msg)
				case <-t.Context().Done():
					return
				}
			}
		}()
		leader = l
	}
	require.Eventually(t, leader.Leading, time.Minute, time.Millisecond)
	return leader
}

func TestConcurrentCallersGetEachGrantOnce(t *testing.T) {
	l := openJob(t, 3, new(atomic.Int64))
	var (
		callers sync.WaitGroup
		granted atomic.Int64
	)
	for range 8 {
		callers.Go(func() {
			for n := range 200 {
				if l.Grant(t.Context(), idOf(n), 0) == nil {
					granted.Add(1)
				}
			}
		})
	}
	callers.Wait()
	require.EqualValues(t, 200, granted.Load())
	for _, value := range []string{"first", "second"} {
		got, err := l.Publish(t.Context(), idOf(1), []byte(value))
		require.NoError(t, err)
		require.Equal(t, "first", string(got))
	}
	l.Close()
	require.ErrorIs(t, l.Grant(t.Context(), idOf(1), 1), ErrNotLeader)
}

// BenchmarkCalls has 32 callers, as the root has by default.
func BenchmarkCalls(b *testing.B) {
	for _, nodes := range []int{16, 1000} {
		for _, call := range []string{"grant", "publish"} {
			b.Run(fmt.Sprint(call, "/", nodes), func(b *testing.B) {
				var messages, next atomic.Int64
				l := openJob(b, nodes, &messages)
				messages.Store(0)
				b.ResetTimer()
				var callers sync.WaitGroup
				for range 32 {
					callers.Go(func() {
						for n := int(next.Add(1)); n <= b.N; n = int(next.Add(1)) {
							if call == "grant" {
								_ = l.Grant(b.Context(), idOf(n), 0)
							} else {
								_, _ = l.Publish(b.Context(), idOf(n), make([]byte, 300))
							}
						}
					})
				}
				callers.Wait()
				b.ReportMetric(float64(messages.Load())/float64(b.N), "messages/op")
			})
		}
	}
}

// BenchmarkIndex is what a new leader that was no standby does before it serves, after a million grants.
func BenchmarkIndex(b *testing.B) {
	l := openLog(NewHeap(Voter))
	for n := range 1_000_000 {
		l.write(l.end(), countEntry(counterOf(idOf(n)), 1))
	}
	for b.Loop() {
		newIndex(l).update(l, l.end())
	}
}
