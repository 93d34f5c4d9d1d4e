package format

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestTheLongestMarksFitTheLongestHeader(t *testing.T) {
	stamp, table := item.Timestamp{Sec: math.MinInt64, Nsec: 1e9 - 1}, Block{Raw: MaxTable, Stored: MaxTable}
	h := Header{
		Dir: "/" + strings.Repeat("d", maxPath-1), Instant: time.Unix(1<<60, 1e9-1),
		FrameBytes: maxSize - 1, HotStart: maxSize / 2, HotBytes: maxSize / 2, Manifest: table, Chunks: table,
		Marks: Marks{Clock: stamp, Newest: stamp, Packages: strings.Repeat("p", MaxPackages), Shallowest: strings.Repeat("s", MaxShallowest), DataFiles: maxSize - 1},
	}
	got, err := ParseHeader(h.Encode(), h.Size())
	require.NoError(t, err)
	assert.Equal(t, h, got)
}
