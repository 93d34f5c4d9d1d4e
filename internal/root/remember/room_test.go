package remember

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/job"
)

// mountHome serves a directory through the node that wrap makes.
func mountHome(t *testing.T, wrap func(*fs.LoopbackNode) fs.InodeEmbedder) string {
	home := t.TempDir()
	disk, err := fs.NewLoopbackRoot(t.TempDir())
	require.NoError(t, err)
	server, err := fs.Mount(home, wrap(disk.(*fs.LoopbackNode)), nil)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unmount(server, home)) })
	return home
}

// unmount ends a server. Server.Unmount waits for every copy of the mount, and one may be in another test's namespace.
func unmount(server *fuse.Server, point string) error {
	if os.Geteuid() == 0 {
		return unix.Unmount(point, unix.MNT_DETACH|unix.MNT_FORCE)
	}
	return server.Unmount()
}

func sizeOfAll(t *testing.T, dir string) (size int64) {
	all, err := memory.List(dir)
	require.NoError(t, err)
	for _, m := range all {
		size += m.Size
	}
	return size
}

func TestInputThatLiesInTheSoftwareIsNotRemembered(t *testing.T) {
	s := newSite(t)
	s.write("env/data/patients", "private")
	s.write("env/more/patients", "secret")
	require.NoError(t, os.Symlink("env/more", s.disk+"/latest"))
	s.want["latest"] = "env/more"
	t.Setenv(memory.Variable, t.TempDir())
	var err error
	s.memory, err = memory.Plan(&job.Spec{Software: s.memory.Dirs, Paths: []string{s.top + "/env/data"}, Preloads: []string{s.top + "/latest"}}, nil, 0, nil)
	require.NoError(t, err)
	s.launch()
	_, bytes := s.launch()
	assert.EqualValues(t, len("private")+len("secret"), bytes)
}

// planIn gives s a memory in home, as a launch does before its ranks start.
func (s *site) planIn(home string, size int64) {
	s.Setenv(memory.Variable, home)
	var err error
	s.memory, err = memory.Plan(&job.Spec{Software: s.memory.Dirs, Deadline: time.Hour}, nil, size, nil)
	require.NoError(s, err)
}

// An allocatingNode shows no quota. It would set room aside, and counts such requests.
type allocatingNode struct {
	*fs.LoopbackNode
	requests *atomic.Int64
}

func (n allocatingNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &allocatingNode{child.(*fs.LoopbackNode), n.requests}
}

func (n allocatingNode) Allocate(context.Context, fs.FileHandle, uint64, uint64, uint32) syscall.Errno {
	n.requests.Add(1)
	return 0
}

func TestWhereAQuotaCannotBeReadAMemoryTakesOnlyASizeThatTheUserChose(t *testing.T) {
	s, requests := newSite(t), new(atomic.Int64)
	home := mountHome(t, func(n *fs.LoopbackNode) fs.InodeEmbedder { return &allocatingNode{n, requests} })
	s.planIn(home, 0)
	s.launch()
	assert.Empty(t, s.segments())
	s.planIn(home, memory.DefaultSize)
	s.launch()
	assert.NotEmpty(t, s.segments())
	assert.Zero(t, requests.Load(), "another job's write could be refused while room is set aside")
}

func TestAMemoryLeavesHalfOfAKnownQuota(t *testing.T) {
	const quota = 10 << 20 // the software takes 7
	s, left := newSite(t), new(atomic.Int64)
	left.Store(quota)
	home := mountHome(t, func(n *fs.LoopbackNode) fs.InodeEmbedder { return &quotaNode{n, left} })
	for range 4 {
		s.planIn(home, 0)
		s.memory.Quota = job.Quota{State: job.QuotaKnown, Free: left.Load()}
		s.launch()
		assert.GreaterOrEqual(t, left.Load(), int64(quota/2))
		assert.NotEmpty(t, s.segments(), "what fits is still remembered")
	}
}

func TestAHiddenQuotaIsNoWarningToAJobWhoseEnvironmentIsFrozen(t *testing.T) {
	live, frozen := Writer{spec: new(job.Spec)}, Writer{spec: &job.Spec{FrozenEnvironment: []string{"/env"}}}
	assert.False(t, frozen.worthAWarning(errHidden))
	assert.True(t, frozen.worthAWarning(syscall.EDQUOT))
	assert.True(t, live.worthAWarning(errHidden))
}

func TestAHiddenQuotaIsNoWarningToAJobWhoseEnvironmentIsSaved(t *testing.T) {
	with := func(saved string) *Writer {
		return &Writer{spec: &job.Spec{SavedDirs: []string{saved}, Environments: []job.Environment{{Path: "/lab/env", Real: "/lab/env"}}}}
	}
	assert.False(t, with("/lab/env").worthAWarning(errHidden))
	assert.False(t, with("/lab").worthAWarning(errHidden))
	assert.True(t, with("/lab/data").worthAWarning(errHidden))
}

func TestAMemoryThatMayKeepNothingEvictsNoOther(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	const size, each = 20 << 20, 15 << 20
	earlier, later := &site{T: t}, &site{T: t}
	earlier.rememberIn(home, 0)
	later.rememberIn(home, 1)
	earlier.memory.Size, later.memory.Size = size, size
	s := newStore(earlier.memory, nil)
	draft, err := s.create()
	require.NoError(t, err)
	require.NoError(t, draft.Truncate(each))
	require.NoError(t, draft.Close())
	require.NoError(t, s.add(draft.Name(), nil))

	later.memory.Quota = job.Quota{State: job.QuotaKnown, Free: 0}
	assert.Zero(t, newStore(later.memory, nil).makeRoom(each, 0))
	assert.EqualValues(t, each, sizeOfAll(t, home))
}

func TestMemoriesThatAreWrittenAtOnceEndWithinTheirSize(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	const size, each = 20 << 20, 15 << 20
	var stores []*store
	for i := range 3 {
		s := &site{T: t}
		s.rememberIn(dir, i)
		s.memory.Size = size
		stores = append(stores, newStore(s.memory, nil))
	}
	for _, s := range stores {
		require.EqualValues(t, each, s.makeRoom(each, 0), "none has seen the others write")
	}
	for _, s := range stores {
		draft, err := s.create()
		require.NoError(t, err)
		require.NoError(t, draft.Truncate(each))
		require.NoError(t, draft.Close())
		require.NoError(t, s.add(draft.Name(), nil))
	}
	assert.EqualValues(t, each, sizeOfAll(t, dir))
}

// A stallingNode holds up the making of a file.
type stallingNode struct {
	*fs.LoopbackNode
	stalled, over chan struct{}
}

func (n stallingNode) Create(context.Context, string, uint32, uint32, *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	close(n.stalled)
	<-n.over
	return nil, nil, 0, syscall.EIO
}

func TestNoFetchWaitsForARosterThatIsBeingSaved(t *testing.T) {
	t.Parallel()
	stalled, over := make(chan struct{}), make(chan struct{})
	home := mountHome(t, func(n *fs.LoopbackNode) fs.InodeEmbedder { return &stallingNode{n, stalled, over} })
	r := &roster{file: filepath.Join(home, "roster")}
	r.add("/first")
	var saving sync.WaitGroup
	saving.Go(r.save)
	defer saving.Wait()
	defer close(over)
	<-stalled
	require.True(t, r.mu.TryLock(), "the lock that every fetch of software takes")
	r.mu.Unlock()
}
