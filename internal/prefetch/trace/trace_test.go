package trace

import (
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func sample() *Trace {
	var r Recorder
	r.Missed("/sw", "first")
	lib := r.Found("/sw/lib", "a \"b\"\n\xff.so")
	r.Read(lib, Range{8192, 4096}, Range{0, 4096})
	r.Missed("/", "top")
	r.Missed("/sw", "first")
	r.Found("/sw", "looked at")
	r.Read(lib, Range{2048, 4096})
	return r.Trace()
}

func TestATraceHasEachNameOnceAndAllThatWasReadAtItsFirstUse(t *testing.T) {
	decoded := Decode(sample().Encode())
	require.Len(t, decoded.Uses, 3)
	var paths []string
	for _, u := range decoded.Uses {
		if u.Base != "" {
			paths = append(paths, decoded.Path(u.Name))
		}
		for dir, base := range decoded.Misses(u) {
			paths = append(paths, "no "+decoded.Path(Name{dir, string(base)}))
		}
	}
	assert.Equal(t, []string{"no /sw/first", "/sw/lib/a \"b\"\n\xff.so", "no /top", "/sw/looked at"}, paths)
	assert.Equal(t, []Range{{0, 6144}, {8192, 4096}}, decoded.Uses[1].Read)
}

func FuzzADamagedTraceNamesNothingOutsideItsDirectories(f *testing.F) {
	packer, _ := zstd.NewWriter(nil)
	unpacker, _ := zstd.NewReader(nil)
	plain, err := unpacker.DecodeAll(sample().Encode(), nil)
	require.NoError(f, err)
	for at := range plain {
		f.Add(plain[:at])
		f.Add(slices.Concat(plain[:at], []byte("/"), plain[at+1:]))
	}
	f.Fuzz(func(t *testing.T, plain []byte) {
		decoded := Decode(packer.EncodeAll(plain, nil))
		for _, u := range decoded.Uses {
			names := []Name{u.Name}
			for dir, base := range decoded.Misses(u) {
				names = append(names, Name{dir, string(base)})
			}
			for _, n := range names {
				assert.NotContains(t, n.Base, "/")
				assert.NotContains(t, decoded.Path(n)+"/", "/../")
			}
		}
	})
}
