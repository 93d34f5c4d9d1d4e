package erofs

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// The kernel judges images in the end-to-end POSIX tests. These tests need no privileges.

type fake struct {
	view.Node
	entry    item.Entry
	children map[string]*fake
	content  string
	err      error
}

func dir(children map[string]*fake) *fake {
	return &fake{entry: item.Entry{Mode: syscall.S_IFDIR}, children: children}
}

func file(content string) *fake {
	return &fake{entry: item.Entry{Mode: syscall.S_IFREG, Size: int64(len(content))}, content: content}
}

func (f *fake) Entry() item.Entry { return f.entry }

func (f *fake) Lookup(_ context.Context, name string) (view.Node, error) {
	return f.children[name], nil
}

func (f *fake) List(context.Context) (l item.Listing, _ error) {
	for _, name := range slices.Sorted(maps.Keys(f.children)) {
		l = append(l, item.Name{Name: name})
	}
	return l, f.err
}

func (f *fake) ReadAt(_ context.Context, p []byte, off int64) error {
	copy(p, f.content[off:off+int64(len(p))])
	return f.err
}

// render returns the whole image of tree, read over bytes that are not zero.
func render(t *testing.T, tree *fake) ([]byte, error) {
	im, err := New(t.Context(), tree, nil)
	require.NoError(t, err)
	image := bytes.Repeat([]byte{0xff}, int(im.Size()))
	return image, im.ReadAt(t.Context(), image, 0)
}

func contentOf(image []byte, nid uint64) []byte {
	inode := image[nid*nidUnit:]
	return image[le.Uint32(inode[16:])*blockSize:][:le.Uint64(inode[8:])]
}

// rootNames decodes the top directory as the kernel does.
func rootNames(image []byte) (names []string, nids map[string]uint64) {
	nids = map[string]uint64{}
	for block := range slices.Chunk(contentOf(image, uint64(le.Uint16(image[superOffset+14:]))), blockSize) {
		for at, first := 0, int(le.Uint16(block[8:])); at < first; at += direntSize {
			name := block[le.Uint16(block[at+8:]):]
			if at+direntSize < first {
				name = block[le.Uint16(block[at+8:]):le.Uint16(block[at+direntSize+8:])]
			}
			names = append(names, strings.TrimRight(string(name), "\x00"))
			nids[names[len(names)-1]] = le.Uint64(block[at:])
		}
	}
	return names, nids
}

func TestDirectoriesAreInByteOrderWithTheirDots(t *testing.T) {
	many := []string{"+", ".-", "...", "\xff"}
	for i := range 1000 {
		many = append(many, fmt.Sprint(strings.Repeat("x", i%250), i))
	}
	for _, names := range [][]string{nil, {"+"}, {".-"}, {"a"}, many} {
		children := map[string]*fake{}
		for _, name := range names {
			children[name] = file(strings.Repeat(name, 30))
		}
		image, err := render(t, dir(children))
		require.NoError(t, err)
		got, nids := rootNames(image)
		require.Equal(t, slices.Sorted(slices.Values(append([]string{".", ".."}, names...))), got)
		for _, name := range names {
			assert.Equal(t, children[name].content, string(contentOf(image, nids[name])))
		}
	}
}

func TestHardLinksShareAnInode(t *testing.T) {
	linked, other := file("one"), file("two")
	linked.entry.Nlink, other.entry.Nlink, other.entry.Volume = 2, 2, 1
	image, err := render(t, dir(map[string]*fake{"a": linked, "b": linked, "c": other}))
	require.NoError(t, err)
	_, nids := rootNames(image)
	assert.Equal(t, nids["a"], nids["b"])
	assert.Equal(t, "two", string(contentOf(image, nids["c"])))
}

func TestAFailedReadNamesItsFile(t *testing.T) {
	broken := file("x")
	broken.err = syscall.EIO
	_, err := render(t, dir(map[string]*fake{"d": dir(map[string]*fake{"f": broken})}))
	assert.ErrorContains(t, err, `"./d/f"`)
}

func TestATreeWithUnknownNamesHasNoImage(t *testing.T) {
	closed, byName := dir(nil), dir(nil)
	closed.err, byName.entry.ByName = syscall.EACCES, true
	for _, sub := range []*fake{closed, byName} {
		_, err := New(t.Context(), dir(map[string]*fake{"sub": sub}), nil)
		assert.Error(t, err)
	}
}
