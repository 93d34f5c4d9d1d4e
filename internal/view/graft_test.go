package view

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestResolveFollowsLinksAsTheKernelDoes(t *testing.T) {
	f := newFake().file("/a/b/f", nil).link("/abs", "/a/b").link("/a/rel", "b/../b/f").link("/loop", "loop")
	root := f.open(t, "/")
	for _, p := range []string{"/a/b/f", "/abs/f", "/a/rel", "/abs/../rel", "/../a//./b/f"} {
		n, err := Resolve(t.Context(), root, p)
		require.NoError(t, err, p)
		assert.Equal(t, f.entries["/a/b/f"], n.Entry(), p)
	}
	for p, want := range map[string]error{"/loop": syscall.ELOOP, "/a/rel/": syscall.ENOTDIR, "/abs/g": syscall.ENOENT} {
		_, err := Resolve(t.Context(), root, p)
		assert.ErrorIs(t, err, want, p)
	}
}

func TestAGraftReplacesOrAddsOneName(t *testing.T) {
	live := newFake().file("/p/env/old", nil).file("/p/zoo", nil).link("/home", "p")
	tree := newFake().put("/", item.Entry{Mode: syscall.S_IFDIR, Volume: 7}).file("/new", nil).open(t, "/")
	root, err := Graft(t.Context(), live.open(t, "/"), "/home/env", tree)
	require.NoError(t, err)
	root, err = Graft(t.Context(), root, "/p/gone", tree)
	require.NoError(t, err)

	for p, want := range map[string]error{"/p/env/new": nil, "/home/gone/new": nil, "/p/zoo": nil, "/p/env/old": syscall.ENOENT} {
		_, err := Resolve(t.Context(), root, p)
		assert.ErrorIs(t, err, want, p)
	}
	parent, err := Resolve(t.Context(), root, "/p")
	require.NoError(t, err)
	listing, err := parent.List(t.Context())
	require.NoError(t, err)
	require.Len(t, listing, 3)
	for _, name := range []string{"env", "gone"} {
		n, ok := listing.Find(name)
		require.True(t, ok)
		assert.Equal(t, Numbering{}.Of(7, tree.Entry().Ino), Numbering{}.Of(parent.Entry().Volume, n.Ino))
	}
}

// A refusing directory answers every lookup with one error.
type refusing struct {
	Node
	err error
}

func (r refusing) Lookup(context.Context, string) (Node, error) { return nil, r.err }

func TestATreeIsGraftedBelowWhatIsNotServed(t *testing.T) {
	tree := newFake().file("/new", nil).open(t, "/")
	root, err := Graft(t.Context(), refusing{tree, &item.Refusal{Errno: syscall.EIO}}, "/tmp/me/data", tree)
	require.NoError(t, err)
	for p, want := range map[string]error{"/tmp/me/data/new": nil, "/tmp/me/other": syscall.EIO} {
		_, err := Resolve(t.Context(), root, p)
		assert.ErrorIs(t, err, want, p)
	}
}

func TestAnUncoveredFileThatIsRefusedIsListedAndHasNoAttributes(t *testing.T) {
	live := refusing{newFake().file("/log", nil).open(t, "/"), &item.Refusal{Errno: syscall.ESTALE}}
	for _, listed := range []bool{true, false} {
		root, err := Uncover(t.Context(), newFake().file("/code", nil).open(t, "/"), live, "/log", listed)
		require.NoError(t, err)
		_, err = root.Lookup(t.Context(), "log")
		require.ErrorIs(t, err, syscall.ESTALE)
		names, err := root.List(t.Context())
		require.NoError(t, err)
		row, found := names.Find("log")
		assert.Equal(t, listed, found)
		assert.Equal(t, listed, row.Type == syscall.DT_REG)
	}
}
