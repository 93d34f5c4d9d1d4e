package job

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func fullSpec(nodes int) *Spec {
	s := &Spec{
		Key: Key{1, 2, 3}, Instant: time.Unix(1_800_000_000, 7), Pinned: []byte{8}, Memory: Memory{Dirs: []string{"/n"}}, Skew: time.Second, FanOut: 3, MostTrees: 4,
		Pins: []string{"/a", "/\xff"}, Paths: []string{"/b"}, Hints: []string{"/b", "/a"}, Preloads: []string{"/c"}, Snapshots: []string{"/d"},
		SavedDirs: []string{"/s"}, Deadline: time.Minute, CacheMemory: 1 << 33,
		Software: []string{"/sw"}, InPlace: []string{"/e"}, RequiredInPlace: []string{"/e"}, Order: "/f", Imports: []string{"g"}, StorageOps: 5, Readers: 12, StorageCalls: 6, MaxFetches: 7, Ranks: 11,
	}
	for i := range nodes {
		s.Nodes = append(s.Nodes, Address{fmt.Sprintf("nid%06d", i), 12345})
	}
	return s
}

func TestJobFileKeepsEveryField(t *testing.T) {
	want := fullSpec(20_000)
	for field := range reflect.TypeFor[Spec]().Fields() {
		require.True(t, field.IsExported(), "gob would drop %s", field.Name)
	}
	path := filepath.Join(t.TempDir(), "job")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	require.NoError(t, Save(path, want))
	got, err := Load(path)
	require.NoError(t, err)
	assert.Equal(t, want, got)
	assert.Less(t, len(Encode(want)), 6*len(want.Nodes))
}

func TestJobFileThatOthersCanReadIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "job")
	require.NoError(t, Save(path, fullSpec(1)))
	require.NoError(t, os.Chmod(path, 0o640))
	_, err := Load(path)
	assert.ErrorContains(t, err, "open to other users")
}

func TestDamagedJobFileIsRefused(t *testing.T) {
	data := Encode(fullSpec(3))
	for i := range data {
		_, err := Decode[Spec](data[:i])
		require.Error(t, err, "cut at %d", i)
		flipped := slices.Clone(data)
		flipped[i] ^= 4
		_, err = Decode[Spec](flipped)
		require.Error(t, err, "flipped at %d", i)
	}
}

func BenchmarkDecode20000Nodes(b *testing.B) {
	data := Encode(fullSpec(20_000))
	for b.Loop() {
		_, _ = Decode[Spec](data)
	}
	b.ReportMetric(float64(len(data)), "bytes")
}
