package root

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// changedBehindHolder is storage whose files have changed, and a job in which one node is silent until back.
type changedBehindHolder struct {
	*fake
	back   time.Time
	copies map[item.Key]answer
}

var stale = (&item.Refusal{Errno: syscall.ESTALE}).Answer()

func (c changedBehindHolder) Entry(context.Context, storage.EntryRequest, []byte) (answer, error) {
	return stale, nil
}

func (c changedBehindHolder) Range(context.Context, item.Key, item.Entry, []byte) (answer, error) {
	return stale, nil
}

func (c changedBehindHolder) Search(_ context.Context, key item.Key, b Budget) (found bool, silent int, canKeep bool) {
	if time.Now().Before(c.back) {
		return false, 1, true
	}
	a, found := c.copies[key]
	return found && c.Add(key, a, b, nil) == nil, 0, true
}

// withChange runs test for each way to ask for content that has changed, and that only a node which is silent for a pause may have kept.
func withChange(t *testing.T, pause time.Duration, kept bool, test func(f *fake, asked item.Key)) {
	for name, keys := range map[string][2]item.Key{"an entry": {small, small}, "a chunk": {chunk, chunk}, "a piece of a chunk": {chunk, piece}} {
		t.Run(name, func(t *testing.T) {
			withRoot(t, []item.Key{large, keys[0]}, func(f *fake) {
				c := changedBehindHolder{f, time.Now().Add(pause), map[item.Key]answer{}}
				if kept {
					c.copies[keys[0]], _ = f.Read(keys[0])
				}
				f.lose(keys[0], 1)
				f.root.Storage, f.root.Peers, f.crowded = c, c, true // so that a piece does not have its chunk fetched
				test(f, keys[1])
			})
		})
	}
}

func (f *fake) answers(key item.Key, want syscall.Errno) {
	require.NoError(f, f.demand(key))
	got, _ := f.Read(key)
	assert.Equal(f, want, got.Errno)
	assert.LessOrEqual(f, f.Fetches(f.root.id(key)), 2, "storage is asked only once more")
}

func TestAChangedFileIsAwaitedFromItsPausedHolder(t *testing.T) {
	withChange(t, 12*time.Second, true, func(f *fake, key item.Key) { f.answers(key, 0) })
}

func TestAChangedFileIsRefusedOnceEveryNodeLacksIt(t *testing.T) {
	withChange(t, 4*time.Second, false, func(f *fake, key item.Key) { f.answers(key, syscall.ESTALE) })
}

func TestAChangedFileFailsOnlyWhileItsHolderIsSilent(t *testing.T) {
	withChange(t, time.Minute, true, func(f *fake, key item.Key) {
		began := time.Now()
		for range 3 {
			require.ErrorIs(f, f.demand(key), item.ErrChanged)
		}
		assert.Less(f, time.Since(began), f.root.Spec.Patience(), "only the first waits")
		require.ErrorIs(f, f.Await(f.Context(), key, item.Ahead), ErrUnwanted)
		time.Sleep(time.Minute)
		f.answers(key, 0)
	})
}
