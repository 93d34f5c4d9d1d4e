package seeded

import (
	"io"
	"path"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func preset(t testing.TB, kind Kind, size string) *Tree {
	spec, err := Preset(kind, size, 1)
	require.NoError(t, err)
	tree, err := New(spec)
	require.NoError(t, err)
	return tree
}

func TestTreeHasTheFilesAndBytesAskedFor(t *testing.T) {
	for kind := range presets {
		tree := preset(t, kind, "small")
		dirs, names := map[string]bool{}, map[string]bool{}
		for _, d := range tree.Dirs {
			dirs[d] = true
			require.True(t, dirs[path.Dir(d)], "%s comes before its parent", d)
		}
		var total int64
		for i, f := range tree.All() {
			total += f.Size
			for _, p := range []string{f.Path, tree.Missing(i, 0), tree.Missing(i, 1)} {
				require.True(t, dirs[path.Dir(p)], p)
				names[p] = true
			}
		}
		assert.Equal(t, tree.Bytes, total)
		assert.Len(t, names, 3*tree.Files)
	}
}

func TestStackSizesAreSkewed(t *testing.T) {
	var sizes []int64
	for _, f := range preset(t, Stack, "full").All() {
		sizes = append(sizes, f.Size)
	}
	slices.Sort(sizes)
	assert.InDelta(t, 8e3, sizes[len(sizes)/2], 3e3)
	assert.Greater(t, sizes[len(sizes)-1], int64(100e6))
}

func TestStackKeepsCompiledFilesWherePythonDoes(t *testing.T) {
	tree, compiled := preset(t, Stack, "full"), 0
	for _, f := range tree.All() {
		inCache := path.Base(path.Dir(f.Path)) == "__pycache__"
		require.Equal(t, inCache, path.Ext(f.Path) == ".pyc", f.Path)
		if inCache {
			compiled++
		}
	}
	assert.InEpsilon(t, tree.Files/4, compiled, 0.2)
}

func TestCheckCatchesAnyMisplacedByte(t *testing.T) {
	for _, compressible := range []bool{true, false} {
		c := Content{ID: 7, Size: 3*runSize + 5, Compressible: compressible}
		data, err := io.ReadAll(io.NewSectionReader(c, 0, 1<<30))
		require.NoError(t, err)
		require.NoError(t, c.Check(data, 0))
		require.NoError(t, c.Check(data[4099:runSize+3], 4099))

		assert.Error(t, c.Check(data[:blockSize], blockSize), "another block")
		assert.Error(t, Content{8, c.Size, compressible}.Check(data[:16], 0), "another file")
		assert.Error(t, c.Check(append(data, 0), 0), "too long")
		data[len(data)-1]++
		assert.Error(t, c.Check(data, 0), "one byte")
	}
}

func TestStackCompressesLikeSoftwareAndInputNotAtAll(t *testing.T) {
	enc, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	require.NoError(t, err)
	ratio := func(kind Kind, piece int) float64 {
		all := make([]byte, 0, 32<<20)
		for _, f := range preset(t, kind, "small").All() {
			n, _ := f.ReadAt(all[len(all):cap(all)], 0)
			all = all[:len(all)+n]
		}
		packed := 0
		for p := range slices.Chunk(all, piece) {
			packed += len(enc.EncodeAll(p, nil))
		}
		return float64(len(all)) / float64(packed)
	}
	assert.InDelta(t, 3, ratio(Stack, 1<<20), 0.2)
	assert.InDelta(t, 3, ratio(Stack, 32<<20), 0.2)
	assert.InDelta(t, 1, ratio(Input, 32<<20), 0.01)
}

func TestBadSpecsAreRefused(t *testing.T) {
	_, err := Preset("heap", "small", 0)
	assert.ErrorContains(t, err, `"heap"`)
	_, err = Preset(Stack, "huge", 0)
	assert.ErrorContains(t, err, `"huge"`)
	_, err = New(Spec{Kind: Stack})
	assert.ErrorContains(t, err, "0 files")
}

func BenchmarkCheck(b *testing.B) {
	for name, compressible := range map[string]bool{"stack": true, "input": false} {
		b.Run(name, func(b *testing.B) {
			c, p := Content{ID: 1, Size: 1 << 20, Compressible: compressible}, make([]byte, 1<<20)
			_, _ = c.ReadAt(p, 0)
			b.SetBytes(c.Size)
			for b.Loop() {
				require.NoError(b, c.Check(p, 0))
			}
		})
	}
}
