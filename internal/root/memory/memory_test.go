package memory

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/root/storage"
	"kestrel.example/treecache/testbed/standin"
)

// A site is software on the stand-in, with a memory of it.
type site struct {
	*testing.T
	disk, top string
	server    *standin.Server
	memory    job.Memory
	// want is what a launch should see: content, a target, or "" for a directory.
	want map[string]string
}

func newSite(t *testing.T) *site {
	s := &site{T: t, disk: t.TempDir(), top: t.TempDir(), want: map[string]string{}}
	var err error
	s.server, err = standin.Serve(standin.Config{Dir: s.disk})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, s.server.Close()) })
	mounted, err := standin.Mount(s.server.Addr(), s.top, standin.MountOptions{})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, mounted.Close()) })
	s.memory = job.Memory{File: fmt.Sprintf("%s/new/%032x", t.TempDir(), 0), Dirs: []string{s.top + "/env"}}

	for i := range 40 {
		s.write(fmt.Sprintf("env/d%d/f%d", i%4, i), noise(i*i*100))
	}
	s.write("env/d0/large", noise(5*item.ChunkSize+7))
	require.NoError(t, os.Symlink("f0", s.disk+"/env/d0/link"))
	s.want["env/d0/link"] = "f0"
	return s
}

func noise(size int) string {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(b)
	return string(b)
}

func (s *site) write(name, content string) {
	require.NoError(s, os.MkdirAll(path.Dir(s.disk+"/"+name), 0o755))
	require.NoError(s, os.WriteFile(s.disk+"/"+name, []byte(content), 0o644))
	s.want[name], s.want[path.Dir(name)] = content, ""
}

// start begins a launch, which reads the whole tree as a root would and checks it.
func (s *site) start() *Reader {
	var config storage.Config
	config.Instant, config.Pinned = storage.Take([]string{s.top}, config)
	live := storage.NewReader(config)
	defer live.Close()
	r, got, buf := NewReader(live, s.memory), map[string]string{}, storage.NewBuffer()
	entry := func(req storage.EntryRequest) (item.Entry, string) {
		answer, err := r.Entry(s.Context(), req, buf)
		require.NoError(s, err)
		e, err := answer.Entry()
		require.NoError(s, err)
		return e, string(answer.Body) + e.Target
	}
	var enter func(string) item.Entry
	enter = func(dir string) item.Entry {
		req := storage.EntryRequest{Path: dir}
		if dir != "/" {
			req.Parent = enter(path.Dir(dir))
		}
		e, _ := entry(req)
		return e
	}
	var walk func(string, item.Entry)
	walk = func(dir string, parent item.Entry) {
		names, err := r.Listing(s.Context(), dir, parent)
		require.NoError(s, err)
		for _, n := range names {
			name := dir + "/" + n.Name
			e, content := entry(storage.EntryRequest{Path: name, Parent: parent, Listed: &n, Inline: true})
			for i := range e.Chunks() {
				chunk, err := r.Range(s.Context(), item.ChunkOf(name, i), e, buf)
				require.NoError(s, err)
				content += string(chunk.Body)
			}
			if got[name[len(s.top)+1:]] = content; e.IsDir() {
				walk(name, e)
			}
		}
	}
	walk(s.top, enter(s.top))
	delete(got, "env")
	assert.Len(s, got, len(s.want))
	for name, want := range s.want {
		content, ok := got[name]
		assert.True(s, ok && content == want, name)
	}
	return r
}

// launch is a whole launch. It returns what that cost storage.
func (s *site) launch() (ops, bytes int64) {
	before := s.server.Counts().Ops
	s.start().Flush()
	after := s.server.Counts().Ops
	return after.Total - before.Total, after.Bytes - before.Bytes
}

func (s *site) assertRemembered() {
	s.Helper()
	ops, bytes := s.launch()
	assert.Zero(s, bytes)
	assert.Less(s, ops, int64(len(s.want)+12), "one for each name, and a few for the pins")
}

func TestSecondLaunchCostsOneOperationAName(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.launch()
	written, err := os.Stat(s.memory.File + indexSuffix)
	require.NoError(t, err)
	s.assertRemembered()
	again, err := os.Stat(s.memory.File + indexSuffix)
	require.NoError(t, err)
	assert.True(t, os.SameFile(written, again), "there was nothing to write")
	assert.EqualValues(t, 0o600, again.Mode())

	r := s.start()
	assert.Equal(t, []item.Key{item.EntryOf(s.top + "/env"), item.ListingOf(s.top+"/env", 0), item.EntryOf(s.top + "/env/d0")}, r.Order(1 << 30)[:3])
	assert.NotContains(t, r.Order(4*item.ChunkSize), item.ChunkOf(s.top+"/env/d0/large", 4))
	large := s.top + "/env/d0/large"
	piece, err := r.Range(t.Context(), item.PieceOf(large, item.Pieces+1), r.earlier().entry(large), nil)
	require.NoError(t, err)
	assert.True(t, string(piece.Body) == s.want["env/d0/large"][item.ChunkSize+item.PieceSize:][:item.PieceSize])
}

func TestChangesBetweenLaunchesAreServedNewAndThenRemembered(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.launch() // which also leaves the client sure of all the old attributes
	for _, name := range []string{"env/d1/f5", "env/d0/large"} {
		was, err := os.Stat(s.disk + "/" + name)
		require.NoError(t, err)
		s.write(name, "xy"+s.want[name][2:])
		require.NoError(t, os.Chtimes(s.disk+"/"+name, time.Time{}, was.ModTime()))
	}
	s.write("env/d2/added", "added")
	require.NoError(t, os.Rename(s.disk+"/env/d3/f7", s.disk+"/env/d3/f11"))
	s.want["env/d3/f11"] = s.want["env/d3/f7"]
	delete(s.want, "env/d3/f7")
	require.NoError(t, os.Remove(s.disk+"/env/d0/link"))
	require.NoError(t, os.Symlink("f4", s.disk+"/env/d0/link"))
	s.want["env/d0/link"] = "f4"

	_, bytes := s.launch()
	assert.EqualValues(t, len(s.want["env/d1/f5"]+s.want["env/d0/large"]+"added"+s.want["env/d3/f11"]), bytes)
	s.assertRemembered()
}

func TestMoreOfAKnownFileIsRememberedButNotAddedToTheOrder(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.launch()
	order := s.start().Order(1 << 30)
	s.write("env/d0/large", noise(7*item.ChunkSize))
	s.launch()
	s.assertRemembered()
	assert.Equal(t, order, s.start().Order(1<<30))
}

func TestCommandsShareAnOrderOnlyIfTheyLoadTheSame(t *testing.T) {
	of := func(line string) string { return program(strings.Fields(line), nil) }
	assert.Equal(t, of("srun python train.py --name a"), of("srun -n 4 python ./train.py --name b"))
	assert.Equal(t, of("srun solve in7"), of("srun solve in12"))
	assert.NotEqual(t, of("srun solve"), of("srun sleep"))
	assert.NotEqual(t, of("srun sleep"), of(""))
}

func TestOnlySoftwareIsRemembered(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.write("environs/input", "private")
	s.launch()
	_, bytes := s.launch()
	assert.EqualValues(t, len("private"), bytes)
}

func TestDamagedMemoryCostsOneLaunch(t *testing.T) {
	t.Parallel()
	flip := func(file string) error {
		b, err := os.ReadFile(file)
		b[len(b)/2] ^= 1
		return cmp.Or(err, os.WriteFile(file, b, 0o600))
	}
	for name, damage := range map[string]func(string) error{
		"flipped": flip, "removed": os.Remove, "cut": func(file string) error { return os.Truncate(file, 100) },
	} {
		for _, suffix := range []string{indexSuffix, dataSuffix} {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				s := newSite(t)
				s.launch()
				require.NoError(t, damage(s.memory.File+suffix))
				_, bytes := s.launch()
				assert.NotZero(t, bytes)
				s.assertRemembered()
			})
		}
	}
}

func TestMemoryThatOthersCouldHaveWrittenIsNotUsed(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	_, cold := s.launch()
	require.NoError(t, os.Chmod(s.memory.File+indexSuffix, 0o666))
	_, bytes := s.launch()
	assert.Equal(t, cold, bytes)
}

func TestManyLaunchesAtOnceWriteOneCopy(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var all sync.WaitGroup
	for range 12 {
		all.Go(func() { s.start().Flush() })
	}
	all.Wait()
	s.launch() // the job that had the lock may have ended early
	s.assertRemembered()
	x, err := readIndex(s.memory.File)
	require.NoError(t, err)
	used, held := x.sizes()
	assert.Equal(t, used, held)
}

func TestJobThatIsKilledLaterHasBeenRemembered(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.start()
	require.Eventually(t, func() bool { _, err := readIndex(s.memory.File); return err == nil }, time.Minute, 50*time.Millisecond)
	s.assertRemembered()
}

func TestMemoryThatCannotBeWrittenCostsOnlyTime(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.memory.File = s.top + "/read-only/memory"
	_, cold := s.launch()
	assert.NotZero(t, cold)

	if os.Geteuid() != 0 {
		t.Skip("a small disk needs root")
	}
	small := t.TempDir()
	require.NoError(t, unix.Mount("test", small, "tmpfs", 0, "size=1m"))
	defer func() { _ = unix.Unmount(small, unix.MNT_DETACH) }()
	s.memory.File = fmt.Sprintf("%s/%032x", small, 0)
	s.launch()
	s.launch()
	all, err := List(small)
	require.NoError(t, err)
	assert.Less(t, all[0].Stored, int64(600<<10))
}

func TestOldestMemoryMakesRoom(t *testing.T) {
	defer func(was int64) { limit = was }(limit)
	limit = roomStep + 22<<20
	s := newSite(t)
	dir, files := filepath.Dir(s.memory.File), []string{}
	require.NoError(t, os.MkdirAll(dir, 0o700))
	require.NoError(t, os.WriteFile(dir+"/notes.data", nil, 0o600))
	for i := range 4 {
		s.memory.File = fmt.Sprintf("%s/%032x", dir, i)
		files = append(files, s.memory.File)
		if s.launch(); i == 1 {
			s.memory.File = files[0]
			s.assertRemembered()
		}
	}
	all, err := List(dir)
	require.NoError(t, err)
	require.Len(t, all, 3)
	assert.Equal(t, []string{files[0], files[2], files[3]}, []string{all[0].File, all[1].File, all[2].File})
	assert.FileExists(t, dir+"/notes.data")
}
