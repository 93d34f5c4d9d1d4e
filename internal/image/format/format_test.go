package format

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func dir(name string, children int) Record {
	return Record{Name: name, Entry: item.Entry{Mode: syscall.S_IFDIR | 0o755}, Children: children}
}

func file(name string, size int64, extents ...Extent) Record {
	return Record{Name: name, Entry: item.Entry{Mode: syscall.S_IFREG | 0o644, Size: size}, Extents: extents}
}

func link(name, target string, size int64) Record {
	return Record{Name: name, Entry: item.Entry{Mode: syscall.S_IFLNK | 0o777, Size: size, Target: target}}
}

// oneFrame is a stream of 100 bytes, stored in 10.
var oneFrame = []Block{{Raw: 100, Stored: 10}}

func TestManifestKeepsEveryAttribute(t *testing.T) {
	full := Record{
		Name: "\xff\n", Extents: []Extent{{40, 60}, {1 << 40, Hole}},
		Entry: item.Entry{
			Volume: 1 << 63, Ino: 1<<64 - 1, Size: 1 << 40, Blocks: 8, Mode: syscall.S_IFREG | 0o4750, Nlink: 2,
			UID: 1<<32 - 1, GID: 7, Rdev: 9, Mtime: item.Timestamp{Sec: -5, Nsec: 999_999_999}, Ctime: item.Timestamp{Sec: 1 << 40},
		},
	}
	records := []Record{dir("", 2), dir("a", 1), full, link("l", "/x", 2)}
	m, err := ParseManifest(EncodeManifest(oneFrame, records), 10)
	require.NoError(t, err)
	for i, want := range records {
		assert.Equal(t, want, m.Record(i))
	}
	child, found := m.Child(1, "l")
	assert.True(t, found)
	assert.Equal(t, 3, child)
	_, found = m.Child(0, "l")
	assert.False(t, found)
}

func TestImpossibleManifestsAreRefused(t *testing.T) {
	only := func(r Record) []Record { return []Record{dir("", 1), r} }
	deep := []Record{dir("", 1)}
	for range maxDepth {
		deep = append(deep, dir("d", 1))
	}
	for name, c := range map[string]struct {
		records []Record
		reason  string
	}{
		"no records":          {nil, "impossible sizes"},
		"a file on top":       {[]Record{file("", 0)}, "does not start with the saved directory"},
		"dot dot":             {only(dir("..", 0)), "impossible name"},
		"a slash":             {only(file("a/b", 0)), "impossible name"},
		"a NUL":               {only(file("a\x00", 0)), "impossible name"},
		"no name":             {only(file("", 0)), "impossible name"},
		"a long name":         {only(file(strings.Repeat("n", 256), 0)), "impossible name"},
		"a name twice":        {[]Record{dir("", 2), file("a", 0), file("a", 0)}, "repeated"},
		"its own parent":      {[]Record{dir("", 0), dir("a", 1)}, "not a tree"},
		"missing children":    {only(dir("a", 3)), "not a tree"},
		"too deep":            {append(deep, file("f", 0)), "deep"},
		"a negative size":     {only(file("a", -1)), "impossible sizes"},
		"an absurd size":      {only(file("a", 1<<60, Extent{1 << 60, Hole})), "impossible sizes"},
		"too little content":  {only(file("a", 10, Extent{9, 0})), "size that differs"},
		"too much content":    {only(file("a", 10, Extent{11, 0})), "impossible sizes"},
		"past the stream":     {only(file("a", 10, Extent{10, 91})), "outside the snapshot"},
		"a link to nothing":   {only(link("a", "", 0)), "link target"},
		"a link's wrong size": {only(link("a", "b", 9)), "link target"},
		"no type":             {only(Record{Name: "a"}), "impossible mode"},
	} {
		_, err := ParseManifest(EncodeManifest(oneFrame, c.records), 10)
		assert.ErrorIs(t, err, ErrDamaged, name)
		assert.ErrorContains(t, err, c.reason, name)
	}
	_, err := ParseManifest(EncodeManifest(oneFrame, only(file("a", 0))), 11)
	assert.ErrorIs(t, err, ErrDamaged, "frames that do not fill their space")
	_, err = ParseManifest(EncodeManifest([]Block{{Raw: MaxFrame + 1, Stored: 10}}, only(file("a", 0))), 10)
	assert.ErrorIs(t, err, ErrDamaged, "a frame that fits no buffer")
}

func TestHeaderSaysWhatIsWrongWithAFile(t *testing.T) {
	h := Header{Dir: "/sw", Instant: time.Unix(5, 6), FrameBytes: 10, Manifest: oneFrame[0], Chunks: oneFrame[0]}
	good := h.Encode()
	got, err := ParseHeader(good, h.Size())
	require.NoError(t, err)
	assert.Equal(t, h, got)

	with := func(offset int, b byte) []byte {
		changed := bytes.Clone(good)
		changed[offset] = b
		return changed
	}
	relative := h
	relative.Dir = "sw/.."
	for name, c := range map[string]struct {
		header []byte
		size   int64
		want   error
	}{
		"empty":        {nil, 0, ErrForeign},
		"text":         {[]byte("hello"), 5, ErrForeign},
		"cut early":    {good[:5], 5, ErrTruncated},
		"cut late":     {good, h.Size() - 1, ErrTruncated},
		"too long":     {good, h.Size() + 1, ErrDamaged},
		"newer":        {with(len(magic), Version+1), h.Size(), ErrNewer},
		"a wrong byte": {with(5000, 1), h.Size(), ErrDamaged},
		"relative":     {relative.Encode(), h.Size(), ErrDamaged},
	} {
		_, err := ParseHeader(c.header, c.size)
		assert.ErrorIs(t, err, c.want, name)
	}
}

func TestBlockMustDecodeToItsLength(t *testing.T) {
	content := bytes.Repeat([]byte("content "), MaxFrame/8)
	for _, compress := range []func([]byte) ([]byte, Block){Compress, CompressLight} {
		stored, b := compress(content)
		decoded := make([]byte, MaxFrame)
		require.NoError(t, b.Decode(decoded, stored))
		assert.Equal(t, content, decoded)
		for _, raw := range []int{1, MaxFrame - 1, MaxFrame + 1} {
			b.Raw = raw
			for _, slack := range []int{0, Slack} {
				assert.ErrorIs(t, b.Decode(make([]byte, raw+slack), stored), ErrDamaged, raw)
			}
		}
	}
}

func BenchmarkOpenManifest(b *testing.B) {
	for _, files := range []int{40_000, 400_000} {
		records := []Record{dir("", files)}
		for i := range files {
			f := file(fmt.Sprintf("module_%07d.pyc", i), 50, Extent{50, int64(i % 50)})
			f.Entry.Volume, f.Entry.Ino = 1<<63, uint64(1e7+i)
			f.Entry.Mtime = item.Timestamp{Sec: 18e8, Nsec: uint32(i * 7919 % 1e9)}
			f.Entry.Ctime = f.Entry.Mtime
			records = append(records, f)
		}
		stored, block := Compress(EncodeManifest(oneFrame, records))
		b.Run(fmt.Sprint(files), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				raw := make([]byte, block.Raw)
				require.NoError(b, block.Decode(raw, stored))
				_, err := ParseManifest(raw, 10)
				require.NoError(b, err)
			}
		})
	}
}
