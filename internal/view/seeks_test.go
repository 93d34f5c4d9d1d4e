package view

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

var filesMade atomic.Int64

// newFile returns a file with a path of its own.
func newFile(size int64) *liveNode {
	return &liveNode{parent: new(liveNode), name: strconv.FormatInt(filesMade.Add(1), 10), entry: item.Entry{Size: size}}
}

func TestAFileThatTheKernelHasForgottenDoesNotCountTwice(t *testing.T) {
	const size, record = 60 * mib, 64 << 10
	ss, first := newStreams(Room{Ahead: 4 * mib, Node: 32 * mib, Job: 64 * mib}), newFile(size)
	file := first
	for n, i := range rand.New(rand.NewPCG(1, 1)).Perm(size / record) {
		if n%100 == 0 {
			file = &liveNode{parent: first.parent, name: first.name, entry: first.entry}
		}
		require.False(t, ss.note(file, int64(i*record), record).byPieces)
	}
}
