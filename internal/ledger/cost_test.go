package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Round trips take 3 ms. The root's 32 fetches at a time ask for at most 2,000 grants a second.
func TestWhatGrantsCostALargeJob(t *testing.T) {
	const callers, rate, span, framing = 32, 2000, time.Second, 80
	s := planSim(t, *largeJob, 1)
	s.latency = time.Millisecond
	s.launch().run(5 * time.Second)
	require.NoError(t, s.fetch(0, -1))
	s.run(20 * time.Millisecond)
	lone := s.timed(func() { require.NoError(t, s.fetch(0, -2)) })

	bytes, links := make([]int, len(s.nodes)), make([]int, len(s.nodes))
	s.tap = func(from, to int, msg []byte) {
		bytes[from] += len(msg) + framing
		bytes[to] += len(msg) + framing
	}
	var (
		grants int
		waited time.Duration
		call   func(n int)
	)
	began := s.now
	call = func(n int) {
		asked := s.now
		s.startFetch(0, n, func(err error) {
			require.NoError(t, err)
			grants, waited = grants+1, waited+s.now-asked
			s.after(max(0, began+time.Duration(n+callers)*time.Second/rate-s.now), func() { call(n + callers) })
		})
	}
	for n := range callers {
		s.after(time.Duration(n)*time.Second/rate, func() { call(n) })
	}
	s.run(span)
	for link := range s.arrives {
		links[link[0]]++
	}
	slices.Sort(bytes)
	median, most := bytes[len(bytes)/2]/1000, slices.Max(bytes)/1000
	t.Logf("%d nodes: a lone grant takes %v; %d grants a second take %v each; median %d kB/s a node, most %d; most links %d",
		len(s.nodes), lone, grants, waited/time.Duration(grants), median, most, slices.Max(links))
	require.Less(t, lone, 15*time.Millisecond)
	require.Less(t, median, 150)
	require.Less(t, most, 5000)
	require.LessOrEqual(t, slices.Max(links), 2*fanOut)
}
