package standin

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/seeded"
)

var smallStack = seeded.Spec{Kind: seeded.Stack, Seed: 3, Files: 300, Bytes: 20e6}

func serve(t testing.TB, c Config) *Server {
	s, err := Serve(c)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, s.Close()) })
	return s
}

func mount(t testing.TB, s *Server, o MountOptions) string {
	dir := t.TempDir()
	m, err := Mount(s.Addr(), dir, o)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, m.Close()) })
	return dir
}

// realTree serves a real directory with these files, and returns it and its mount.
func realTree(t *testing.T, files map[string]string) (s *Server, disk, mnt string) {
	disk = t.TempDir()
	for name, text := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(disk, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(disk, name), []byte(text), 0o644))
	}
	s = serve(t, Config{Dir: disk})
	mnt = mount(t, s, MountOptions{})
	s.Reset()
	return s, disk, mnt
}

func open(t testing.TB, path string, flags int) *os.File {
	f, err := os.OpenFile(path, flags, 0)
	require.NoError(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

func forcedStat(f *os.File) (st unix.Statx_t, err error) {
	err = unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, &st)
	return st, err
}

// aligned returns MaxRead bytes on page boundaries, which the kernel sends as one request.
func aligned(t testing.TB) []byte {
	buf, err := unix.Mmap(-1, 0, MaxRead, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Munmap(buf)) })
	return buf
}

func TestAClientWithACopyIsChargedButTakesItsOwnBytes(t *testing.T) {
	s, _, _ := realTree(t, map[string]string{"stock/dir/file": "served", "other/file": "served"})
	_, local, _ := realTree(t, map[string]string{"dir/file": "copied"})
	mnt := mount(t, s, MountOptions{Copies: map[string]string{"stock": local}})
	for name, want := range map[string]string{"stock/dir/file": "copied", "other/file": "served"} {
		got, err := os.ReadFile(filepath.Join(mnt, name))
		require.NoError(t, err)
		assert.Equal(t, want, string(got))
		assert.Equal(t, 1, s.Counts().Files[name])
	}
}

func TestSeededTreeIsServedWholeBesideARealDirectory(t *testing.T) {
	disk := t.TempDir()
	require.NoError(t, os.Symlink("stack", filepath.Join(disk, "link")))
	s := serve(t, Config{Dir: disk, Trees: []Tree{{Spec: smallStack}}})
	tree, err := seeded.New(smallStack)
	require.NoError(t, err)

	for _, o := range []MountOptions{{Name: "sent"}, {Name: "computed", Compute: true}} {
		mnt := mount(t, s, o)
		entries := 0
		require.NoError(t, filepath.WalkDir(mnt, func(_ string, _ fs.DirEntry, err error) error { entries++; return err }))
		assert.Equal(t, 2+len(tree.Dirs)+tree.Files, entries)
		for _, f := range tree.All() {
			data, err := os.ReadFile(filepath.Join(mnt, "link", f.Path))
			require.NoError(t, err)
			require.Len(t, data, int(f.Size))
			require.NoError(t, f.Check(data, 0))
		}
		assert.Equal(t, tree.Bytes, s.Counts().Clients[o.Name].Bytes)
	}
	c := s.Counts()
	assert.Equal(t, 2, c.MostFetches)
	assert.Equal(t, 2, c.Files["stack/"+tree.File(0).Path])
	assert.Equal(t, map[string]int{"link": 2}, c.Links)
}

func TestTheTopMayLieBelowTheMountPoint(t *testing.T) {
	mnt := mount(t, serve(t, Config{Below: "a/b", Trees: []Tree{{Spec: smallStack}}}), MountOptions{})
	assert.DirExists(t, mnt+"/a/b/stack")
}

func TestEachCallCostsWhatTheModelSays(t *testing.T) {
	files := map[string]string{"big": string(make([]byte, 3*MaxRead))}
	for i := range 2 * PageNames {
		files[fmt.Sprint("dir/", i)] = ""
	}
	s, _, mnt := realTree(t, files)

	f := open(t, mnt+"/big", unix.O_DIRECT)
	assert.Equal(t, Ops{Total: 1, Lookups: 1}, s.Reset().Ops, "open")
	_, err := f.ReadAt(aligned(t), MaxRead)
	require.NoError(t, err)
	assert.Equal(t, Ops{Total: 1, Reads: 1, Bytes: MaxRead}, s.Reset().Ops, "read")
	_, err = forcedStat(f)
	require.NoError(t, err)
	assert.Equal(t, Ops{Total: 1, Stats: 1}, s.Reset().Ops, "forced stat")

	require.NoError(t, unix.Fstatfs(int(f.Fd()), new(unix.Statfs_t)))
	_, err = unix.Fgetxattr(int(f.Fd()), "user.x", nil)
	require.Error(t, err)
	require.NoError(t, f.Close())
	assert.Zero(t, s.Reset().Ops, "statfs, xattr and close")

	entries, err := os.ReadDir(mnt + "/dir")
	require.NoError(t, err)
	assert.Len(t, entries, 2*PageNames)
	c := s.Reset()
	assert.Equal(t, Ops{Total: 3, Lookups: 1, Pages: 2}, c.Ops, "listing")
	assert.Equal(t, map[string]int{"dir": 1}, c.Listings)
}

func TestNamesAndMissesAreCachedForThreeSeconds(t *testing.T) {
	t.Parallel()
	s, disk, mnt := realTree(t, nil)
	start := time.Now()
	assert.NoFileExists(t, mnt+"/late")
	require.NoError(t, os.WriteFile(disk+"/late", nil, 0o644))
	require.Eventually(t, func() bool { _, err := os.Stat(mnt + "/late"); return err == nil }, time.Minute, 20*time.Millisecond)
	assert.Greater(t, time.Since(start), CacheTime-100*time.Millisecond)
	assert.Equal(t, map[string]int{"late": 1}, s.Counts().Missing)
}

func TestHandlesFollowTheInode(t *testing.T) {
	_, disk, mnt := realTree(t, map[string]string{"a/f": "old", "b/f": "new"})
	f := open(t, mnt+"/a/f", unix.O_DIRECT)
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, disk+"/a", unix.AT_FDCWD, disk+"/b", unix.RENAME_EXCHANGE))
	require.NoError(t, os.Chmod(disk+"/b/f", 0o600))

	buf := make([]byte, 3)
	_, err := f.ReadAt(buf, 0)
	require.NoError(t, err)
	assert.Equal(t, "old", string(buf))
	got, err := forcedStat(f)
	require.NoError(t, err)
	want, err := forcedStat(open(t, disk+"/b/f", 0))
	require.NoError(t, err)
	assert.Equal(t, []any{want.Ino, want.Ctime}, []any{got.Ino, got.Ctime})

	require.NoError(t, os.Remove(disk+"/b/f"))
	_, err = f.ReadAt(buf, 0)
	assert.ErrorIs(t, err, syscall.ESTALE)
}

func TestHandlesOutliveTheirPins(t *testing.T) {
	s, _, mnt := realTree(t, map[string]string{"a/b/f": "x"})
	f := open(t, mnt+"/a/b/f", unix.O_DIRECT)
	s.source.disk.mu.Lock()
	s.source.disk.pins.Purge()
	s.source.disk.mu.Unlock()
	_, err := f.ReadAt(make([]byte, 1), 0)
	assert.NoError(t, err)
}

func TestProgramsRunFromTheMount(t *testing.T) {
	program, err := os.ReadFile("/bin/echo")
	require.NoError(t, err)
	_, disk, mnt := realTree(t, map[string]string{"echo": string(program)})
	require.NoError(t, os.Chmod(disk+"/echo", 0o755))
	out, err := exec.Command("env", mnt+"/echo", "mapped").Output()
	require.NoError(t, err)
	assert.Equal(t, "mapped\n", string(out))
}

func TestServiceResumesAfterEveryKindOfOutage(t *testing.T) {
	s, _, mnt := realTree(t, map[string]string{"f": "x"})
	remote, err := Dial(s.Addr(), "")
	require.NoError(t, err)
	defer remote.Close()
	ctx, f := context.Background(), open(t, mnt+"/f", unix.O_DIRECT)
	read := func() error { _, err := f.ReadAt(make([]byte, 1), 0); return err }

	for mode, want := range map[Mode]error{Fail: syscall.EIO, Away: syscall.ENOTCONN} {
		require.NoError(t, remote.SetMode(ctx, mode))
		assert.ErrorIs(t, read(), want)
	}
	require.NoError(t, remote.SetMode(ctx, Stall))
	done := make(chan error, 1)
	go func() { done <- read() }()
	assert.Never(t, func() bool { return len(done) > 0 }, 100*time.Millisecond, 10*time.Millisecond)
	require.NoError(t, remote.SetMode(ctx, Up))
	require.NoError(t, <-done)

	c, err := remote.Counts(ctx, true)
	require.NoError(t, err)
	assert.Equal(t, map[string]int{"f": 1}, c.Files)
	assert.EqualValues(t, 2, c.Refused)
	assert.Zero(t, s.Counts().Ops)
}

func TestStalledReaderCanBeKilled(t *testing.T) {
	s, _, mnt := realTree(t, map[string]string{"f": "x"})
	s.SetMode(Stall)
	ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
	defer cancel()
	assert.Error(t, exec.CommandContext(ctx, "cat", mnt+"/f").Run())
}

func TestThrottleSpacesTurnsAndSavesUpOnlyABurst(t *testing.T) {
	th, now := throttle{interval: time.Second / DefaultOps}, time.Now()
	assert.Equal(t, now.Add(-burst), th.turn(now))
	for range DefaultOps - 1 {
		th.turn(now)
	}
	assert.Equal(t, now.Add(time.Second-burst), th.turn(now))
	later := now.Add(time.Hour)
	assert.Equal(t, later.Add(-burst), th.turn(later))
}

func TestABackgroundLoadLeavesOnlyTheRestOfTheTurns(t *testing.T) {
	began := time.Now()
	th, turns := throttle{interval: time.Second / DefaultOps, background: time.Second / 1800, other: began}, 0
	for now := began; now.Sub(began) < 100*time.Second; turns++ {
		if turn := th.turn(now); turn.After(now) {
			now = turn
		}
	}
	assert.InEpsilon(t, 100*(DefaultOps-1800), turns, 0.1)
}

func TestAReadCostsAnOperationAndTheLatencyForEachRequest(t *testing.T) {
	t.Parallel()
	const size, latency = 4 * MaxRead, 500 * time.Millisecond
	spec := seeded.Spec{Kind: seeded.Input, Files: 1, Bytes: 2 * size}
	tree, err := seeded.New(spec)
	require.NoError(t, err)
	for _, c := range []struct{ request, read, reads, want int }{{size, size, 1, 1}, {size, MaxRead, 2, 2}, {MaxRead / 2, MaxRead, 1, 2}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := serve(t, Config{Trees: []Tree{{Spec: spec}}, RequestSize: c.request, Latency: latency})
			f := open(t, mount(t, s, MountOptions{})+"/input/"+tree.File(0).Path, unix.O_DIRECT)
			st, err := forcedStat(f)
			require.NoError(t, err)
			assert.EqualValues(t, c.request, st.Blksize)

			buf, err := unix.Mmap(-1, 0, c.read, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
			require.NoError(t, err)
			defer func() { assert.NoError(t, unix.Munmap(buf)) }()
			began := time.Now()
			for i := range c.reads {
				_, err = f.ReadAt(buf, int64(i*c.read))
				require.NoError(t, err)
				require.NoError(t, tree.File(0).Check(buf, int64(i*c.read)))
			}
			assert.EqualValues(t, c.want, s.Counts().Ops.Reads)
			assert.EqualValues(t, c.reads*c.read, s.Counts().Ops.Bytes)
			assert.GreaterOrEqual(t, time.Since(began), time.Duration(c.want)*latency)
		})
	}
}

func TestOnlyOverlappingRangesAreRefetches(t *testing.T) {
	most, repeats := overlap([]span{{0, 10}, {10, 20}, {30, 40}})
	assert.Equal(t, []int{1, 0}, []int{most, int(repeats)})
	most, repeats = overlap([]span{{0, 10}, {9, 20}, {5, 15}, {19, 30}})
	assert.Equal(t, []int{3, 3}, []int{most, int(repeats)})
}

func TestModeBitsDecideAccess(t *testing.T) {
	a := fuse.Attr{Mode: unix.S_IFDIR | 0o710, Owner: fuse.Owner{Uid: 5, Gid: 6}}
	assert.True(t, allows(a, fuse.Owner{Uid: 5}, unix.R_OK))
	assert.True(t, allows(a, fuse.Owner{Uid: 9, Gid: 6}, unix.X_OK))
	assert.False(t, allows(a, fuse.Owner{Uid: 9, Gid: 6}, unix.R_OK))
	assert.False(t, allows(a, fuse.Owner{Uid: 9, Gid: 9}, unix.X_OK))
}

func BenchmarkThrottledStats(b *testing.B) {
	f := open(b, mount(b, serve(b, Config{Ops: DefaultOps}), MountOptions{}), 0)
	for b.Loop() {
		_, err := forcedStat(f)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
}

func BenchmarkThrottledReads(b *testing.B) {
	spec := seeded.Spec{Kind: seeded.Input, Files: 1, Bytes: MaxRead}
	tree, err := seeded.New(spec)
	require.NoError(b, err)
	for _, o := range []MountOptions{{Name: "sent"}, {Name: "computed", Compute: true}} {
		b.Run(o.Name, func(b *testing.B) {
			mnt := mount(b, serve(b, Config{Ops: DefaultOps, Trees: []Tree{{Spec: spec}}}), o)
			f := open(b, mnt+"/input/"+tree.File(0).Path, unix.O_DIRECT)
			b.SetBytes(MaxRead)
			b.RunParallel(func(pb *testing.PB) {
				for buf := aligned(b); pb.Next(); {
					_, err := f.ReadAt(buf, 0)
					assert.NoError(b, err)
				}
			})
		})
	}
}
