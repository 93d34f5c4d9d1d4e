package store

import (
	"fmt"
	"testing"
)

func BenchmarkCachedRead(b *testing.B) {
	const chunks = 200 // more than the cores' caches hold
	f := newFixture(b, 256<<20, 256<<20, nil)
	f.put(Transit, 0, chunks)
	for _, size := range []int{4 << 10, 128 << 10} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			b.SetBytes(int64(size))
			p, at := make([]byte, size), 0
			for b.Loop() {
				if err := f.ReadAt(idOf(at>>20%chunks), p, at%(1<<20)); err != nil {
					b.Fatal(err)
				}
				at += size
			}
		})
	}
}
