package storage

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/testbed/standin"
)

func TestMain(m *testing.M) {
	// Many tests spend seconds waiting for a client's cache to expire, and use no core.
	_ = flag.Set("test.parallel", "32")
	m.Run()
}

// A site is a directory that tests write to, and the place where a Reader sees it.
type site struct {
	testing.TB
	disk, top string
	server    *standin.Server // nil unless on the stand-in
}

func onDisk(t testing.TB) site {
	dir := t.TempDir()
	return site{TB: t, disk: dir, top: dir}
}

func onTmpfs(t testing.TB) site {
	s := onDisk(t)
	mountAt(t, s.top, "tmpfs", "")
	return s
}

func onStandIn(t testing.TB) site { return standIn(t, standin.Config{Dir: t.TempDir()}) }

func standIn(t testing.TB, config standin.Config) site {
	server, err := standin.Serve(config)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, server.Close()) })
	s := site{t, config.Dir, t.TempDir(), server}
	s.mountStandIn()
	return s
}

func (s site) mountStandIn() {
	mounted, err := standin.Mount(s.server.Addr(), s.top, standin.MountOptions{})
	require.NoError(s, err)
	s.Cleanup(func() { _ = mounted.Close() }) // the test may have unmounted it
}

func needRoot(t testing.TB) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
}

func mountAt(t testing.TB, dir, fsType, options string) {
	needRoot(t)
	require.NoError(t, os.MkdirAll(dir, 0o755))
	err := unix.Mount("test", dir, fsType, 0, options)
	if errors.Is(err, unix.ENODEV) {
		t.Skipf("the kernel has no %s", fsType)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
}

// everywhere runs test on each kind of storage.
func everywhere(t *testing.T, test func(*testing.T, site)) {
	t.Parallel()
	for name, build := range map[string]func(testing.TB) site{"disk": onDisk, "tmpfs": onTmpfs, "stand-in": onStandIn} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, build(t))
		})
	}
}

func (s site) at(name string) string { return path.Join(s.disk, name) }

// write makes files from pairs of names and contents.
func (s site) write(pairs ...string) {
	for ; len(pairs) > 0; pairs = pairs[2:] {
		require.NoError(s, os.MkdirAll(path.Dir(s.at(pairs[0])), 0o755))
		require.NoError(s, os.WriteFile(s.at(pairs[0]), []byte(pairs[1]), 0o644))
	}
}

func (s site) rename(from, to string)   { require.NoError(s, os.Rename(s.at(from), s.at(to))) }
func (s site) remove(name string)       { require.NoError(s, os.RemoveAll(s.at(name))) }
func (s site) link(name, target string) { require.NoError(s, os.Symlink(target, s.at(name))) }

func noise(size int) string {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(b)
	return string(b)
}

// A job uses a Reader as the root does, and remembers entries and listings.
// Its names are relative to the site's top, unless they are absolute.
type job struct {
	site
	*Reader

	entries  sync.Map // of item.Entry
	bodies   sync.Map // of string
	listings sync.Map // of item.Listing
}

// start takes a snapshot now, with the site's top and pins pinned, and enters the top.
func (s site) start(pins ...string) *job { return s.startWith(Config{}, pins...) }

func (s site) startWith(config Config, pins ...string) *job {
	j := s.plan(config, pins...)
	j.stat(".")
	return j
}

// plan takes a snapshot as the command of that name does.
func (s site) plan(config Config, pins ...string) *job {
	j := &job{site: s}
	paths := []string{s.top}
	for _, pin := range pins {
		paths = append(paths, j.abs(pin))
	}
	config.Instant, config.Pinned = Take(paths, config)
	require.NoError(s, AwaitClock(s.Context(), config.Instant.Add(config.Skew)))
	j.useReader(config)
	return j
}

func (j *job) useReader(config Config) {
	r := NewReader(config)
	j.Cleanup(func() { assert.NoError(j, r.Close()) })
	j.Reader = r
}

// changeRoot replaces the Reader with one that has no descriptors.
func (j *job) changeRoot() { j.useReader(j.config) }

func (j *job) abs(name string) string {
	if path.IsAbs(name) {
		return name
	}
	return path.Join(j.top, name)
}

var testBuffers = sync.Pool{New: func() any { return (*[item.ChunkSize]byte)(NewBuffer()) }}

func (j *job) ask(name string) (item.Entry, error) {
	name = j.abs(name)
	if e, ok := j.entries.Load(name); ok {
		return e.(item.Entry), nil
	}
	req := EntryRequest{Path: name, Inline: true}
	if name != "/" {
		var err error
		if req.Parent, err = j.ask(path.Dir(name)); err != nil {
			return item.Entry{}, err
		}
		if req.Listed, err = j.row(name, req.Parent); err != nil {
			return item.Entry{}, err
		}
	}
	buf := testBuffers.Get().(*[item.ChunkSize]byte)
	defer testBuffers.Put(buf)
	a, err := j.Entry(context.Background(), req, buf[:])
	if err != nil {
		return item.Entry{}, err
	}
	e, err := a.Entry()
	if err == nil {
		j.bodies.Store(name, string(a.Body))
		j.entries.Store(name, e)
	}
	return e, err
}

// row returns name's row in its directory's listing, if that can be had.
func (j *job) row(name string, dir item.Entry) (*item.Name, error) {
	if dir.ByName {
		return nil, nil
	}
	names, err := j.names(path.Dir(name))
	if item.IsRefusal(err) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if row, ok := names.Find(path.Base(name)); ok {
		return &row, nil
	}
	if names.RulesOut(path.Base(name)) {
		return nil, item.ErrMissing
	}
	return nil, nil
}

func (j *job) names(dir string) (item.Listing, error) {
	dir = j.abs(dir)
	if l, ok := j.listings.Load(dir); ok {
		return l.(item.Listing), nil
	}
	e, err := j.ask(dir)
	if err != nil {
		return nil, err
	}
	l, err := j.Listing(context.Background(), dir, e)
	if err == nil {
		j.listings.Store(dir, l)
	}
	return l, err
}

// list returns the names in dir, joined by spaces.
func (j *job) list(dir string) string {
	l, err := j.names(dir)
	require.NoError(j, err)
	var names []string
	for _, n := range l {
		names = append(names, n.Name)
	}
	return strings.Join(names, " ")
}

func (j *job) stat(name string) item.Entry {
	j.Helper()
	e, err := j.ask(name)
	require.NoError(j, err)
	return e
}

// alone asks for name with no help from a listing.
func (j *job) alone(name string) error {
	name = j.abs(name)
	a, err := j.Entry(context.Background(), EntryRequest{Path: name, Parent: j.stat(path.Dir(name))}, nil)
	return errors.Join(err, a.Err())
}

func (j *job) chunkOf(name string, index uint32) (string, error) {
	buf := testBuffers.Get().(*[item.ChunkSize]byte)
	defer testBuffers.Put(buf)
	a, err := j.Chunk(context.Background(), j.abs(name), j.stat(name), index, buf[:])
	return string(a.Body), errors.Join(err, a.Err())
}

func (j *job) read(name string) (string, error) {
	e, err := j.ask(name)
	if err != nil {
		return "", err
	}
	body, _ := j.bodies.Load(j.abs(name))
	content := body.(string)
	for index := range e.Chunks() {
		chunk, err := j.chunkOf(name, index)
		if err != nil {
			return "", err
		}
		content += chunk
	}
	return content, nil
}

func (j *job) gives(name, want string) {
	j.Helper()
	got, err := j.read(name)
	require.NoError(j, err)
	assert.True(j, got == want, "%s has %d bytes, %.20q..., not %d, %.20q...", name, len(got), got, len(want), want)
}

func (j *job) refuses(name string, errno unix.Errno) {
	j.Helper()
	_, err := j.read(name)
	assertRefusal(j, errno, err)
}

// impatient makes passing failures come back soon.
func (j *job) impatient() { j.patience = 50 * time.Millisecond }

func assertRefusal(t testing.TB, errno unix.Errno, err error) {
	t.Helper()
	var refusal *item.Refusal
	require.ErrorAs(t, err, &refusal)
	assert.Equal(t, errno, refusal.Errno, refusal.Reason)
}

func assertPassing(t testing.TB, err error) {
	t.Helper()
	require.Error(t, err)
	assert.NotErrorAs(t, err, new(*item.Refusal))
	assert.NotErrorAs(t, err, new(unix.Errno))
}
