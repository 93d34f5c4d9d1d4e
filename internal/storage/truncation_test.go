package storage

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFileWhoseWriterStallsInItsTruncationIsNotServedEmpty(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	names := []string{"d/first", "d/second"} // a refused file does not make its blocks usual
	for _, name := range names {
		s.write(name, "")
	}
	j := s.start()
	j.list("d")
	for _, name := range names {
		firstLook := sync.OnceValue(time.Now)
		q.hook(hooks{attributes: func(a *fuse.Attr) {
			switch {
			case !a.IsRegular():
			case time.Since(firstLook()) < time.Second:
				a.Blocks = 80
			default:
				a.Ctime += 3600
			}
		}})
		j.refuses(name, unix.ESTALE)
	}
}

func TestStorageThatGivesEmptyFilesBlocksIsWaitedForOnlyOnce(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("d/first", "")
	s.write("d/second", "")
	j := s.start()
	j.list("d")
	looksAt := func(name string) int64 {
		var looks atomic.Int64
		q.hook(hooks{attributes: func(a *fuse.Attr) {
			if a.IsRegular() {
				a.Blocks = 8
				looks.Add(1)
			}
		}})
		j.gives(name, "")
		return looks.Load()
	}
	looksAt("d/first")
	// Any empty file gets two, and five more fit into the short rest. The long one has ten.
	assert.LessOrEqual(t, looksAt("d/second"), int64(7))
}

// truncating is storage whose files are an hour old, and are stamped only once a call has waited for their writer.
type truncating struct {
	fuse.RawFileSystem
	waitsIn          string
	writing, stamped atomic.Bool
}

func (f *truncating) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	f.did("seek")
	return f.RawFileSystem.Lseek(cancel, in, out)
}

func (f *truncating) Read(cancel <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	f.did("read")
	return f.RawFileSystem.Read(cancel, in, buf)
}

func (f *truncating) did(call string) {
	if call == f.waitsIn {
		f.stamped.Store(f.writing.Load())
	}
}

func (f *truncating) stamp(a *fuse.Attr) {
	switch {
	case !a.IsRegular():
	case f.stamped.Load():
		a.Ctime += 3600
	default:
		a.Ctime -= 3600
	}
}

// A sparse file shows no blocks all through its truncation, and any other for a moment.
func TestEmptyFileWithNoBlocksIsServedOnlyOnceItsWriterHasLetGo(t *testing.T) {
	t.Parallel()
	t.Run("ext4", func(t *testing.T) { waitsForTheWriter(t, "seek") })
	t.Run("XFS by NFS", func(t *testing.T) { waitsForTheWriter(t, "read") })
}

func waitsForTheWriter(t *testing.T, waitsIn string) {
	s := site{TB: t, disk: t.TempDir(), top: t.TempDir()}
	root, err := fs.NewLoopbackRoot(s.disk)
	require.NoError(t, err)
	disk := &truncating{RawFileSystem: fs.NewNodeFS(root, &fs.Options{}), waitsIn: waitsIn}
	q := &quirks{longestRead: 4096, hooks: hooks{attributes: disk.stamp}}
	server, err := fuse.NewServer(quirkyFS{disk, q, s.disk}, s.top, &fuse.MountOptions{DirectMount: true, DisableReadDirPlus: true})
	require.NoError(t, err)
	go server.Serve()
	require.NoError(t, server.WaitMount())
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(s.top, unix.MNT_DETACH)) })

	s.write("d/empty", "", "d/overwritten", "")
	j := s.start()
	j.list("d")
	table, err := j.mounts.current()
	require.NoError(t, err)
	table.covering(s.top).listsAttributes = waitsIn == "read"
	j.gives("d/empty", "")
	disk.writing.Store(true)
	j.refuses("d/overwritten", unix.ESTALE)
}
