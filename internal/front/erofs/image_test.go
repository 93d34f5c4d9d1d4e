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

	"kestrel.example/treecache/internal/front/view"
	"kestrel.example/treecache/internal/item"
)

// The kernel judges images in the end-to-end POSIX tests. These tests need no privileges.

type fake struct {
	view.Node
	entry    item.Entry
	children map[string]*fake
	content  string
	err      error
}

// made counts the fakes, to give each a place of its own.
var made int

func shown(e item.Entry) item.Entry {
	made++
	return Shown(e, made%10_000)
}

func dir(children map[string]*fake) *fake {
	size := DirectorySize(func(yield func(int) bool) {
		for _, name := range slices.Sorted(maps.Keys(children)) {
			yield(len(name))
		}
	})
	return &fake{entry: shown(item.Entry{Mode: syscall.S_IFDIR, Size: size}), children: children}
}

func file(content string) *fake {
	return &fake{entry: shown(item.Entry{Mode: syscall.S_IFREG, Size: int64(len(content))}), content: content}
}

func (f *fake) Entry() item.Entry { return f.entry }

func (f *fake) Lookup(_ context.Context, name string) (view.Node, error) {
	return f.children[name], nil
}

func (f *fake) List(context.Context) (l item.Listing, _ error) {
	for _, name := range slices.Sorted(maps.Keys(f.children)) {
		l = append(l, item.Name{Name: name, Ino: f.children[name].entry.Ino})
	}
	return l, f.err
}

func (f *fake) ReadAt(_ context.Context, p []byte, off int64) error {
	copy(p, f.content[off:off+int64(len(p))])
	return f.err
}

func layOut(t *testing.T, tree *fake) (*Image, error) {
	return New(t.Context(), tree, tree.entry, func(link item.Entry) string { return link.Target })
}

// render returns the whole image of tree, read over bytes that are not zero.
func render(t *testing.T, tree *fake) []byte {
	im, err := layOut(t, tree)
	require.NoError(t, err)
	image := bytes.Repeat([]byte{0xff}, int(im.Size()))
	require.NoError(t, im.ReadAt(t.Context(), image, 0))
	return image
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
	var early []string // so that the dots are in a later block
	for _, name := range many {
		early = append(early, "-"+name)
	}
	for _, names := range [][]string{nil, {"+"}, {".-"}, {"a"}, many, early, slices.Concat(early, many)} {
		children := map[string]*fake{}
		for _, name := range names {
			children[name] = file(strings.Repeat(name, 30))
		}
		image := render(t, dir(children))
		got, nids := rootNames(image)
		require.Equal(t, slices.Sorted(slices.Values(append([]string{".", ".."}, names...))), got)
		for _, name := range names {
			assert.Equal(t, children[name].content, string(contentOf(image, nids[name])))
		}
	}
}

func TestHardLinksShareAnInode(t *testing.T) {
	linked, other := file("one"), file("two")
	image := render(t, dir(map[string]*fake{"a": linked, "b": linked, "c": other}))
	_, nids := rootNames(image)
	assert.Equal(t, nids["a"], nids["b"])
	assert.Equal(t, "two", string(contentOf(image, nids["c"])))
}

func TestAReadMayStartAndEndInsideBlocks(t *testing.T) {
	tree := dir(map[string]*fake{"a": file(strings.Repeat("abc", 5000)), "b": file("b")})
	image := render(t, tree)
	im, err := layOut(t, tree)
	require.NoError(t, err)
	for _, length := range []int{sectorSize, blockSize, 2*blockSize + sectorSize} {
		for off := max(0, len(image)-8*blockSize); off+length <= len(image); off += sectorSize {
			got := make([]byte, length)
			require.NoError(t, im.ReadAt(t.Context(), got, int64(off)))
			require.Equal(t, image[off:off+length], got)
		}
	}
}

func TestAFailedReadNamesItsFile(t *testing.T) {
	broken := file("x")
	im, err := layOut(t, dir(map[string]*fake{"d": dir(map[string]*fake{"f": broken})}))
	require.NoError(t, err)
	broken.err = syscall.EIO
	err = im.ReadAt(t.Context(), make([]byte, im.Size()), 0)
	assert.ErrorContains(t, err, `"./d/f"`)
}

func TestATreeThatAnImageWouldShowOtherwiseHasNone(t *testing.T) {
	for what, spoil := range map[string]func(d, f *fake){
		"closed directory": func(d, _ *fake) { d.err = syscall.EACCES },
		"unknown names":    func(d, _ *fake) { d.entry.ByName = true },
		"another size":     func(d, _ *fake) { d.entry.Size += blockSize },
		"closed file":      func(_, f *fake) { f.err = syscall.EACCES },
		"live file":        func(_, f *fake) { f.entry.Volume = 1 },
		"overlong link":    func(_, f *fake) { f.entry.Mode, f.entry.Target = syscall.S_IFLNK, strings.Repeat("x", 4096) },
	} {
		f := file("x")
		d := dir(map[string]*fake{"f": f})
		spoil(d, f)
		_, err := layOut(t, dir(map[string]*fake{"d": d}))
		assert.ErrorContains(t, err, `"./d`, what)
	}
}
