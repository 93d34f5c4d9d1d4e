package remember

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/view"
)

// watched is the cache as a node sees it. It notes the paths whose attributes that asks for.
type watched struct {
	*launch
	asked sync.Map
}

func (w *watched) Whole(ctx context.Context, key item.Key) (item.Answer, error) {
	if key.Kind == item.KindStat {
		w.asked.Store(key.Path, nil)
	}
	return w.launch.Whole(ctx, key)
}

func (w *watched) Entry(ctx context.Context, path string) (item.Entry, error) {
	w.asked.Store(path, nil)
	return w.launch.Entry(ctx, path)
}

// tracedSite has been launched once, and has a trace of all its files and links, which make several runs.
func tracedSite(t *testing.T) (_ *site, paths []string) {
	s := newSite(t)
	for i := range 100 {
		s.write(fmt.Sprint("env/d2/more", i), fmt.Sprint(i))
	}
	s.launch()
	var order []item.Key
	for _, name := range slices.Sorted(maps.Keys(s.want)) {
		if strings.Count(name, "/") == 2 {
			order = append(order, item.EntryOf(s.top+"/"+name))
		}
	}
	used := trace.OfOrder(order)
	require.NoError(t, memory.WriteFile(s.memory.Trace, used.Encode()))
	return s, used.Paths()
}

// askedAlone has a node that expects paths take their validations, and read and check everything.
// It returns the files and links that the node still had to ask about.
func (s *site) askedAlone(paths []string) (names []string) {
	node := &watched{launch: s.start()}
	items := memory.NewItems(s.Context(), node, node.spec)
	items.AwaitOpen()
	items.Expect(s.Context(), paths)
	items.Validate(s.Context(), 0, len(paths))
	root, err := view.Live(s.Context(), items)
	require.NoError(s, err)
	node.top, err = view.Resolve(s.Context(), root, s.top)
	require.NoError(s, err)
	s.readAll(node.launch).Finish()
	for path := range node.asked.Range {
		if name, ok := strings.CutPrefix(path.(string), s.top+"/env/"); ok && strings.Contains(name, "/") {
			names = append(names, name)
		}
	}
	return names
}

func TestOnlyWhatHasChangedIsAnItemOfItsOwn(t *testing.T) {
	t.Parallel()
	s, paths := tracedSite(t)
	assert.Empty(t, s.askedAlone(paths))

	s.write("env/d1/f5", "xy"+s.want["env/d1/f5"][2:])
	s.write("env/d2/added", "added")
	require.NoError(t, os.Chmod(s.disk+"/env/d2/more99", 0o600))
	require.NoError(t, os.Remove(s.disk+"/env/d3/f7"))
	delete(s.want, "env/d3/f7")
	require.NoError(t, os.Remove(s.disk+"/env/d0/link"))
	require.NoError(t, os.Symlink("f4", s.disk+"/env/d0/link"))
	s.want["env/d0/link"] = "f4"
	assert.ElementsMatch(t, []string{"d1/f5", "d2/added", "d2/more99", "d0/link"}, s.askedAlone(paths))
	assert.Equal(t, []string{"d2/added"}, s.askedAlone(paths), "all that the trace has is remembered again")
}

func TestAValidationOfOtherNamesValidatesNothing(t *testing.T) {
	t.Parallel()
	s, paths := tracedSite(t)
	s.write("env/d1/f5", "xy"+s.want["env/d1/f5"][2:])
	// This node has the changed file where the root has an unchanged one.
	at := slices.Index(paths, s.top+"/env/d1/f5")
	paths[at], paths[at+1] = paths[at+1], paths[at]
	assert.Len(t, s.askedAlone(paths), 64, "only that run is lost")
}

// staleStats is a job that has each file's entry, but has asked for its attributes only after it changed.
type staleStats struct{ *launch }

func (s staleStats) Whole(ctx context.Context, key item.Key) (item.Answer, error) {
	if key.Kind == item.KindStat {
		return (&item.Refusal{Errno: syscall.ESTALE}).Answer(), nil
	}
	return s.launch.Whole(ctx, key)
}

func TestARefusedStatDoesNotHideTheEntryOfARememberedFile(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.launch()
	node := staleStats{s.start()}
	items := memory.NewItems(s.Context(), node, node.spec)
	items.AwaitOpen()
	entry, err := items.Entry(s.Context(), s.top+"/env/d1/f5")
	require.NoError(t, err)
	assert.EqualValues(t, len(s.want["env/d1/f5"]), entry.Size)
}
