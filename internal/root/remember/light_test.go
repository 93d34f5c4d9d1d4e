package remember

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/job"
)

func TestOnlyASmallShareOfAMemoryIsCompressedLightly(t *testing.T) {
	raw := bytes.Repeat([]byte("content "), format.MaxFrame/8)
	light, _ := format.CompressLight(raw)
	tight, _ := format.CompressFast(raw)
	writer := NewWriter(t.Context(), &job.Spec{Memory: job.Memory{Size: 32 * format.MaxFrame}}, nil)
	for _, want := range [][]byte{light, light, tight} {
		stored, _ := writer.compress(raw)
		assert.Equal(t, want, stored)
	}
}
