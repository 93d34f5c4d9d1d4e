package root

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestWhatRanksWaitedForIsNotRecordedBehindAllThatWasForeseen(t *testing.T) {
	var r record
	for _, module := range []string{"/a.py", "/b.py", "/c.py", "/d.py"} {
		r.add(item.EntryOf(module), true)
	}
	r.add(item.Start, false)
	r.add(item.EntryOf("/x.so"), false)
	r.add(item.ChunkOf("/x.so", 1), false)
	assert.Equal(t, `entry "/x.so"
entry "/a.py"
chunk "/x.so" 1
entry "/b.py"
entry "/c.py"
entry "/d.py"
`, string(r.text()))
}
