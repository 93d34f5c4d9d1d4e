package mesh

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/transport/link"
)

// BenchmarkHop sends chunks from cold memory over loopback, and reports the CPU of both ends.
func BenchmarkHop(b *testing.B) {
	spec, l := twoNodes(b)
	arena, room := make([]byte, 256*item.ChunkSize), make(chan struct{}, 8)
	clear(arena)
	go start(b, spec, 1).Accept(l, func(p *Peer) {
		_ = p.Serve(func(*link.Link, link.Message) error { <-room; return nil })
	})
	p, err := start(b, spec, 0).Dial(1)
	require.NoError(b, err)
	cpu := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	b.SetBytes(item.ChunkSize)
	began := cpu()
	for i := 0; b.Loop(); i++ {
		room <- struct{}{}
		p.Send(link.FirstOp, arena[i%256*item.ChunkSize:][:item.ChunkSize])
	}
	b.ReportMetric((cpu()-began)/float64(b.N*item.ChunkSize), "CPU-s/GB")
}
