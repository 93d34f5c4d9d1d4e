package image

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// sample returns a snapshot that an earlier release saved: v1 is the first, and the others have the name of their commit.
// None may ever be saved again. They are kept gzipped for the sake of their padding.
func sample(t testing.TB, name string) []byte {
	f, err := os.Open("testdata/" + name + ".snap.gz")
	require.NoError(t, err)
	defer f.Close()
	r, err := gzip.NewReader(f)
	require.NoError(t, err)
	data, err := io.ReadAll(r)
	require.NoError(t, err)
	return data
}

func openSample(t *testing.T, name string) *File {
	file := t.TempDir() + "/sample.snap"
	require.NoError(t, os.WriteFile(file, sample(t, name), 0o600))
	f, err := OpenFile(file)
	require.NoError(t, err)
	t.Cleanup(func() { f.Close() })
	require.NoError(t, f.Verify(t.Context()))
	assert.Equal(t, "/tmp/sample", f.Dir())
	return f
}

func assertSampleHolds(t *testing.T, f *File, files map[string]string) {
	for name, want := range files {
		n, err := view.Resolve(t.Context(), f.Root(), name)
		require.NoError(t, err)
		got := make([]byte, n.Entry().Size)
		require.NoError(t, n.ReadAt(t.Context(), got, 0))
		assert.True(t, want == string(got), name)
	}
}

func TestSamplesWithMarksStillOpen(t *testing.T) {
	for _, commit := range []string{"3cbe8d6", "57faf446"} {
		t.Run(commit, func(t *testing.T) {
			f := openSample(t, commit)
			assertSampleHolds(t, f, map[string]string{
				"lib64/python3.11/site-packages/pkg/__init__.py": "version = 1\n", "hard": "version = 1\n",
				"a b\n\xff": "odd", "sparse": string(make([]byte, 16<<20)) + "end",
			})
			assert.Contains(t, f.Order(), item.ChunkOf("/tmp/sample/sparse", 16))
			marks := f.Marks()
			assert.Positive(t, marks.Newest.Sec)
			assert.Greater(t, marks.Clock.Sec, marks.Newest.Sec)
			assert.NotEmpty(t, marks.Packages)
			assert.Zero(t, marks.DataFiles)
		})
	}
}

func TestVersionOneSampleStillOpens(t *testing.T) {
	f := openSample(t, "v1")
	find := func(name string) view.Node {
		n, err := view.Resolve(t.Context(), f.Root(), name)
		require.NoError(t, err)
		return n
	}

	var lines strings.Builder
	for i := range 100 {
		fmt.Fprintf(&lines, "line %d\n", i)
	}
	assertSampleHolds(t, f, map[string]string{
		"hello.txt": "hello\n", "hard": "hello\n", "link": "hello\n", "empty": "", "pkg/\xff.pyc": "bytecode",
		"pkg/big.so": strings.Repeat(lines.String(), 2000), "sparse": string(make([]byte, 16<<20)) + "end",
	})
	hello := find("hello.txt").Entry()
	assert.Equal(t, hello, find("hard").Entry())
	assert.EqualValues(t, syscall.S_IFREG|0o640, hello.Mode)
	assert.Equal(t, item.Timestamp{Sec: 1_000_000_000, Nsec: 123_456_789}, hello.Mtime)
	assert.Equal(t, []item.Key{item.ChunkOf("/tmp/sample/pkg/big.so", 1)}, f.Order())

	absolute, err := f.Root().Lookup(t.Context(), "absolute")
	require.NoError(t, err)
	assert.Equal(t, "/tmp/sample/pkg", absolute.Entry().Target)
	assert.True(t, absolute.Entry().Shared)
	assert.ErrorIs(t, find("secret").ReadAt(t.Context(), make([]byte, 1), 0), syscall.EACCES)
	_, err = find("closed").List(t.Context())
	assert.ErrorIs(t, err, syscall.EACCES)
	_, err = find("pkg").Lookup(t.Context(), "absent")
	assert.ErrorIs(t, err, syscall.ENOENT)
}

// FuzzReader reads snapshots whose checksums are right and whose tables are not.
func FuzzReader(f *testing.F) {
	data := sample(f, "v1")
	s, _, err := openBytes(f.Context(), data)
	require.NoError(f, err)
	h := s.header
	manifest, err := s.table(f.Context(), h.Manifest, h.ManifestOffset())
	require.NoError(f, err)
	chunks, err := s.table(f.Context(), h.Chunks, h.ChunksOffset())
	require.NoError(f, err)
	framed := data[format.FramesOffset:h.ManifestOffset()]
	f.Add(manifest, chunks, int64(0), byte(0))

	f.Fuzz(func(t *testing.T, manifest, chunks []byte, at int64, flip byte) {
		h := h
		manifest, h.Manifest = format.Compress(manifest)
		chunks, h.Chunks = format.Compress(chunks)
		h.Instant = time.Unix(at, 0)
		forged := bytes.Join([][]byte{data[:format.HeaderOffset], h.Encode(), framed, manifest, chunks}, nil)
		forged[format.HeaderOffset+uint64(at)%uint64(len(forged)-format.HeaderOffset)] ^= flip
		s, _, err := openBytes(t.Context(), forged)
		if err != nil {
			return
		}
		s.live = nil
		_, _ = s.Verify(t.Context()), s.Summary().String()
		s.Order()
		useAll(t, s.Root())
	})
}

// useAll checks that whatever is listed can be looked up, and read without a crash.
func useAll(t *testing.T, n view.Node) {
	if size := n.Entry().Size; n.Entry().IsFile() {
		p := make([]byte, min(size, 2*format.MaxFrame))
		n.Prefetch(0, size)
		_, _ = n.ReadAt(t.Context(), p, 0), n.ReadAt(t.Context(), p, size-int64(len(p)))
	}
	names, _ := n.List(t.Context())
	for _, name := range names {
		require.NotContains(t, name.Name, "/")
		child, err := n.Lookup(t.Context(), name.Name)
		if err != nil {
			require.ErrorIs(t, err, syscall.EACCES)
			continue
		}
		useAll(t, child)
	}
}
