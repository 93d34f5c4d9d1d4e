package save

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/format"
)

func TestOnlyATreeWithNoSoftwareIsMarkedAsData(t *testing.T) {
	for beside, want := range map[string]int64{
		"README": 151, "prepare.py": 151, "bin/0.npy": 151,
		"a.py b.py": 0, "lib/libz.so.1": 0, "conda-meta/history": 0,
	} {
		files := map[string][]byte{}
		for i := range 150 {
			files[fmt.Sprintf("train/%d.jpg", i)] = nil
		}
		for name := range strings.FieldsSeq(beside) {
			files[name] = nil
		}
		t.Run(strings.ReplaceAll(beside, "/", " "), func(t *testing.T) {
			s := newSite(t, files)
			s.save()
			info, err := image.Describe(s.out)
			require.NoError(t, err)
			assert.Equal(t, want, info.DataFiles())
		})
	}
}

func TestDirectoriesTakeTurnsWhenATreeIsCheckedForChanges(t *testing.T) {
	var leaves []*node
	for range 3 * window {
		dir := new(node)
		for range 50 {
			leaves = append(leaves, &node{parent: dir, previous: len(leaves)})
		}
	}
	order := inTurns(leaves)
	dirs := map[*node]bool{}
	for _, n := range order[:window] {
		dirs[n.parent] = true
	}
	assert.Len(t, dirs, window/2)
	slices.SortFunc(order, func(a, b *node) int { return a.previous - b.previous })
	assert.True(t, slices.Equal(leaves[1:], order), "all but the new file are checked, and once")
}

func TestATreeThatNoManifestCanHoldIsRefusedBeforeItIsRead(t *testing.T) {
	nodes := slices.Repeat([]*node{{Record: format.Record{Name: strings.Repeat("n", 192)}}}, format.MaxTable/256+1)
	require.NoError(t, checkCount("/d", nodes[1:]))
	require.ErrorContains(t, checkCount("/d", nodes), "save its directories apart")
}
