package mesh

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
)

// BenchmarkHop sends chunks from cold memory to some children over loopback, and reports the CPU of both ends.
func BenchmarkHop(b *testing.B) {
	for _, children := range []int{1, 7} {
		b.Run(fmt.Sprint("children=", children), func(b *testing.B) { hop(b, children) })
	}
}

func hop(b *testing.B, children int) {
	spec, l := twoNodes(b)
	arena, room := make([]byte, 256*item.ChunkSize), make(chan struct{}, 8*children)
	clear(arena)
	go start(b, spec, 1).Accept(l, func(p *Peer) {
		_ = p.Serve(func(*link.Link, link.Message) error { <-room; return nil })
	})
	m, peers := start(b, spec, 0), make([]*Peer, children)
	for i := range peers {
		var err error
		peers[i], err = m.Dial(1)
		require.NoError(b, err)
	}
	cpu := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	b.SetBytes(item.ChunkSize)
	began := cpu()
	for i := 0; b.Loop(); i++ {
		room <- struct{}{}
		chunk := arena[i/children%256*item.ChunkSize:][:item.ChunkSize]
		peers[i%children].Deliver(link.Delivery{Op: link.FirstOp, Size: len(chunk), Load: func() []byte { return chunk }})
	}
	b.ReportMetric((cpu()-began)/float64(b.N*item.ChunkSize), "CPU-s/GB")
}
