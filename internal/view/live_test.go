package view

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestOneListingAnswersEveryMiss(t *testing.T) {
	f := newFake().file("/d/a", nil)
	dir := f.open(t, "/d")
	for _, name := range []string{"B", "a.py", "b"} {
		_, err := dir.Lookup(t.Context(), name)
		assert.ErrorIs(t, err, syscall.ENOENT)
	}
	assert.Equal(t, []item.Key{item.ListingOf("/d", 0)}, f.asked)
}

func TestANameThatIsListedInAnotherCaseIsAskedFor(t *testing.T) {
	f := newFake().file("/d/a", nil)
	_, _ = f.open(t, "/d").Lookup(t.Context(), "A")
	assert.Equal(t, []item.Key{item.ListingOf("/d", 0), item.EntryOf("/d/A")}, f.asked, "storage may ignore case")
}

func TestNamesAreAskedForAloneWithoutAUsableListing(t *testing.T) {
	f := newFake().put("/huge", item.Entry{Mode: syscall.S_IFDIR, ByName: true}).file("/huge/a", nil).file("/changed/a", nil)
	f.errs[item.ListingOf("/changed", 0)] = &item.Refusal{Errno: syscall.ESTALE}
	for dir, first := range map[string][]item.Key{"/huge": nil, "/changed": {item.ListingOf("/changed", 0)}} {
		n := f.open(t, dir)
		_, err := n.Lookup(t.Context(), "a")
		require.NoError(t, err)
		_, err = n.Lookup(t.Context(), "b")
		require.ErrorIs(t, err, syscall.ENOENT)
		assert.Equal(t, append(first, item.EntryOf(dir+"/a"), item.EntryOf(dir+"/b")), f.asked)
	}
}

func TestAFailedListingIsNeitherAMissNorRemembered(t *testing.T) {
	f := newFake().file("/d/a", nil)
	dir, down := f.open(t, "/d"), errors.New("storage is down")
	f.errs[item.ListingOf("/d", 0)] = down
	_, err := dir.Lookup(t.Context(), "b")
	require.ErrorIs(t, err, down)

	clear(f.errs)
	_, err = dir.Lookup(t.Context(), "b")
	require.ErrorIs(t, err, syscall.ENOENT)
	assert.NotContains(t, f.asked, item.EntryOf("/d/b"))
}

func TestDecodedListingsStayWithinTheirLimit(t *testing.T) {
	f := newFake().file("/a/1", nil).file("/b/1", nil).file("/c/1", nil)
	l := newListings(f, 2*weigh(item.Page{Names: make(item.Listing, 1)}))
	for _, dir := range []string{"/a", "/b", "/c"} {
		_, err := l.get(t.Context(), part{f.open(t, dir).(*liveNode), allPages})
		require.NoError(t, err)
	}
	assert.Equal(t, 2, l.recent.Len())
	assert.Equal(t, l.limit, l.weight)
}

func TestShortListingsAreBoundedByTheirNumber(t *testing.T) {
	f := newFake().file("/a/1", nil)
	l, dir := newListings(f, MaxNames), f.open(t, "/a").(*liveNode)
	for range mostParts + 10 {
		_, err := l.get(t.Context(), part{&liveNode{parent: dir.parent, name: dir.name}, allPages})
		require.NoError(t, err)
	}
	assert.Equal(t, mostParts, l.recent.Len())
	assert.Equal(t, mostParts*weigh(item.Page{Names: make(item.Listing, 1)}), l.weight)
}

func TestAHugeDirectoryIsReadAsItsPagesArrive(t *testing.T) {
	f := newFake().put("/huge", item.Entry{Mode: syscall.S_IFDIR, ByName: true})
	var want, got []string
	for i := range 700 {
		want = append(want, fmt.Sprintf("%04000d", i))
		f.file("/huge/"+want[i], nil)
	}
	dir, late := f.open(t, "/huge"), errors.New("it has not arrived")
	f.errs[item.ListingOf("/huge", 2)] = late
	for {
		names, err := ReadDir(t.Context(), dir, len(got))
		if errors.Is(err, late) {
			require.Greater(t, len(got), 500)
			clear(f.errs)
			continue
		}
		require.NoError(t, err)
		if len(names) == 0 {
			break
		}
		for _, n := range names[:min(len(names), 100)] {
			got = append(got, n.Name)
		}
	}
	require.Equal(t, want, got)
	again, err := ReadDir(t.Context(), dir, 300)
	require.NoError(t, err)
	require.Equal(t, want[300], again[0].Name)
	assert.Len(t, f.asked, 4, "each page once, and the one that failed twice")
}

func TestReadsReturnTheBytesOfAnyRange(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for _, size := range []int{1, 99, item.ChunkSize, 3*item.ChunkSize + 7} {
		content := make([]byte, size)
		_, _ = source.Read(content)
		file := newFake().file("/f", content).open(t, "/f")
		for range 20 {
			off := random.IntN(size)
			p := make([]byte, 1+random.IntN(size-off))
			require.NoError(t, file.ReadAt(t.Context(), p, int64(off)))
			require.Equal(t, content[off:off+len(p)], p)
		}
	}
}

func TestOnlyRanksOwnReadsAreFollowed(t *testing.T) {
	f := newFake().file("/f", make([]byte, 2*item.ChunkSize))
	file := f.open(t, "/f")
	for _, ctx := range []context.Context{t.Context(), item.WithUrgency(t.Context(), item.Ahead), context.WithValue(t.Context(), WarmerKey{}, true)} {
		require.NoError(t, file.ReadAt(ctx, make([]byte, 1), 0))
	}
	assert.Equal(t, []LargeFile{{Path: "/f", Size: 2 * item.ChunkSize}}, f.noted)
}

func TestAReadFailsIfAnyOfItsChunksDoes(t *testing.T) {
	f := newFake().file("/f", make([]byte, 2*item.ChunkSize))
	f.errs[item.ChunkOf("/f", 1)] = &item.Refusal{Errno: syscall.ESTALE}
	assert.ErrorIs(t, f.open(t, "/f").ReadAt(t.Context(), make([]byte, 2), item.ChunkSize-1), syscall.ESTALE)
}

func TestOnlyAttributesAreAskedForWhileMuchContentLiesUnread(t *testing.T) {
	for _, byName := range []bool{false, true} {
		f := newFake().put("/d", item.Entry{Mode: syscall.S_IFDIR, ByName: byName}).link("/d/link", "a")
		for _, name := range []string{"a", "b", "c", "d"} {
			f.file("/d/"+name, []byte(name+"23456"))
		}
		top, err := LiveAhead(t.Context(), f, Room{Node: 40, Job: 40}, nil)
		require.NoError(t, err)
		dir, err := top.Lookup(t.Context(), "d")
		require.NoError(t, err)
		_, err = ReadDir(t.Context(), dir, 0)
		require.NoError(t, err)
		lookUp := func(name string, want func(string) item.Key) Node {
			n, err := dir.Lookup(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, want("/d/"+name), f.asked[len(f.asked)-1])
			return n
		}
		lookUp("a", item.EntryOf)
		lookUp("b", item.EntryOf)
		c := lookUp("c", item.StatOf)
		lookUp("link", item.EntryOf)
		content := make([]byte, 6)
		require.NoError(t, c.ReadAt(t.Context(), content, 0))
		require.Equal(t, "c23456", string(content))
		require.Equal(t, item.EntryOf("/d/c"), f.asked[len(f.asked)-1])
		lookUp("d", item.EntryOf)
	}
}

func TestOnlyAttributesAreAskedForThoughListingsHaveNoTypes(t *testing.T) {
	f := newFake().file("/a", make([]byte, 20)).file("/b", make([]byte, 20))
	f.untyped = true
	top, err := LiveAhead(t.Context(), f, Room{Node: 40, Job: 40}, nil)
	require.NoError(t, err)
	for _, name := range []string{"a", "b"} {
		_, err := top.Lookup(t.Context(), name)
		require.NoError(t, err)
	}
	assert.NotContains(t, f.asked, item.EntryOf("/b"))
}

func TestAFileWhoseContentIsLateStillHasAttributes(t *testing.T) {
	f := newFake().file("/offline", []byte("text"))
	f.errs[item.EntryOf("/offline")] = ErrLate
	n := f.open(t, "/offline")
	assert.EqualValues(t, 4, n.Entry().Size)
	assert.Error(t, n.ReadAt(t.Context(), make([]byte, 4), 0))
}

// scanned returns the top of a view in which a scan has left so much unread that it asks for stats.
func scanned(t *testing.T, f *fakeItems) Node {
	top, err := LiveAhead(t.Context(), f.file("/unread", make([]byte, 20)), Room{Node: 40, Job: 40}, nil)
	require.NoError(t, err)
	_, err = top.Lookup(t.Context(), "unread")
	require.NoError(t, err)
	f.asked = nil
	return top
}

func TestOnlyTheEntrySaysThatALookupFails(t *testing.T) {
	fenced := errors.New("its storage was not mounted")
	for _, ofStat := range []error{item.ErrMissing, &item.Refusal{Errno: syscall.ESTALE}, errors.New("the job has no root"), ErrLate} {
		for _, ofEntry := range []error{nil, fenced} {
			f := newFake().file("/f", []byte("text"))
			f.errs[item.StatOf("/f")], f.errs[item.EntryOf("/f")] = ofStat, ofEntry
			_, err := scanned(t, f).Lookup(t.Context(), "f")
			assert.Contains(t, f.asked, item.StatOf("/f"))
			assert.Equal(t, ofEntry, err, "the stat gave %v", ofStat)
		}
	}
}

func TestAScanAsksNothingAboutAFileThatTheNodeHas(t *testing.T) {
	f := newFake().file("/f", []byte("text"))
	f.atHand = "/f"
	n, err := scanned(t, f).Lookup(t.Context(), "f")
	require.NoError(t, err)
	assert.EqualValues(t, 4, n.Entry().Size)
	assert.Empty(t, f.asked)
}
