package store

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// TMPDIR chooses the file system.
func BenchmarkCachedRead(b *testing.B) {
	local := job.Local{Spec: &job.Spec{}, Dir: job.Dir(b.TempDir()), CacheSize: testSize}
	file, err := Prepare(local)
	require.NoError(b, err)
	defer file.Close()
	s, err := Open(local, file)
	require.NoError(b, err)
	for _, size := range []int{4 << 10, 128 << 10} {
		id, p := idOf(size), make([]byte, size)
		require.NoError(b, s.Put(id, s.salt.Seal(nil, id, item.Answer{Body: p}), Transit))
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			for b.Loop() {
				if err := s.ReadAt(context.Background(), id, p, 0); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
