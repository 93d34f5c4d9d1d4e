package format

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/blake3"
	"github.com/zeebo/xxh3"
)

func cpuSeconds() float64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
}

// TestRace prints the figures of each codec and frame size on the tree RACE_DIR.
func TestRace(t *testing.T) {
	if os.Getenv("RACE_DIR") == "" {
		t.Skip("RACE_DIR is not set")
	}
	var small, large []byte
	files := 0
	require.NoError(t, filepath.WalkDir(os.Getenv("RACE_DIR"), func(p string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() {
			return err
		}
		b, err := os.ReadFile(p)
		if files++; len(b) <= 32<<10 && files/64%4 == 0 {
			small = append(small, b...)
		} else if len(b) > 32<<10 {
			for i := files % 16 << 20; i < len(b); i += 16 << 20 {
				large = append(large, b[i:min(len(b), i+1<<20)]...)
			}
		}
		return err
	}))
	d, _ := zstd.NewReader(nil)
	level := func(l zstd.EncoderLevel, o ...zstd.EOption) func([]byte) []byte {
		e, _ := zstd.NewWriter(nil, append(o, zstd.WithEncoderLevel(l), zstd.WithEncoderCRC(false))...)
		return func(b []byte) []byte { return e.EncodeAll(b, nil) }
	}
	buf := make([]byte, 2<<20)
	unzstd := func(b []byte) { _, _ = d.DecodeAll(b, buf[:0]) }
	uns2 := func(b []byte) { _, _ = s2.Decode(buf, b) }
	codecs := []struct {
		name   string
		encode func([]byte) []byte
		decode func([]byte)
	}{
		{"zstd-fastest", level(zstd.SpeedFastest), unzstd},
		{"zstd-default", level(zstd.SpeedDefault), unzstd},
		{"zstd-better", level(zstd.SpeedBetterCompression), unzstd},
		{"zstd-default-rawliterals", level(zstd.SpeedDefault, zstd.WithNoEntropyCompression(true)), unzstd},
		{"s2", func(b []byte) []byte { return s2.Encode(nil, b) }, uns2},
		{"s2-better", func(b []byte) []byte { return s2.EncodeBetter(nil, b) }, uns2},
	}
	for _, set := range []struct {
		name  string
		data  []byte
		sizes []int
	}{{"small", small, []int{8, 32, 128}}, {"large", large, []int{32, 128, 1024}}} {
		mb := float64(len(set.data)) / 1e6
		for _, c := range codecs {
			for _, size := range set.sizes {
				var frames [][]byte
				stored, t0 := 0, cpuSeconds()
				for raw := range slices.Chunk(set.data, size<<10) {
					frames = append(frames, c.encode(raw))
					stored += len(frames[len(frames)-1])
				}
				t1 := cpuSeconds()
				for _, f := range slices.Repeat(frames, 3) {
					c.decode(f)
				}
				t.Logf("%s %.0fMB %-25s %4dK ratio %.2f in %4.0f out %4.0f MB/s", set.name, mb, c.name, size,
					mb*1e6/float64(stored), mb/(t1-t0), 3*mb/(cpuSeconds()-t1))
			}
		}
	}
	t0 := cpuSeconds()
	for b := range slices.Chunk(large, 40<<10) {
		blake3.Sum256(b)
	}
	t1 := cpuSeconds()
	for b := range slices.Chunk(large, 40<<10) {
		xxh3.Hash128(b)
	}
	t.Logf("blake3 %.0f xxh3 %.0f MB/s", float64(len(large))/1e6/(t1-t0), float64(len(large))/1e6/(cpuSeconds()-t1))
}
