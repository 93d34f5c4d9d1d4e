package deadline

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/mount/ask"
)

func TestOnlyAReadOfTheSameFileThatReachesARequestsPagesWaitsForIt(t *testing.T) {
	q := ask.Question{Inode: &fakeInode{parent: &fakeInode{name: "/d"}, name: "f", number: 7}, Off: 3 << 20, End: 4 << 20}
	for w, want := range map[Waiter]uint64{
		{"/prefix/d/f", 0, 1 << 20, 4 << 20}: 1 << 20,
		{"/prefix/d/g", 7, 1 << 20, 4 << 20}: 1 << 20,
		{"/prefix/d/g", 8, 1 << 20, 4 << 20}: q.Off,
		{"/d/g", 7, 1 << 20, 4 << 20}:        1 << 20,
		{"/d/g", 8, 1 << 20, 4 << 20}:        q.Off,
		{"/d/f", 7, 1 << 20, 4 << 20}:        1 << 20,
		{"/prefix/d/f", 7, 1 << 20, 2 << 20}: q.Off,
		{"/other/d/f", 7, 1 << 20, 4 << 20}:  q.Off,
	} {
		tracker := NewTracker(0, Config{Dir: "/prefix", InPlace: []string{"/d"}})
		tracker.Callers.Waiters = func() []Waiter { return []Waiter{w} }
		assert.Equal(t, want, tracker.earliestWaiter(q), w)
	}
}
