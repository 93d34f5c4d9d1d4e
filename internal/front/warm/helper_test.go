package warm

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/plan/loader/loadertest"
)

func write(t *testing.T, file string, content []byte) {
	require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o755))
	require.NoError(t, os.WriteFile(file, content, 0o644))
}

// requireOpened carries out orders below prefix, and waits until file is opened.
func requireOpened(t *testing.T, prefix, file string, orders ...Order) {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	events := os.NewFile(uintptr(fd), "inotify")
	defer events.Close()
	_, err = unix.InotifyAddWatch(fd, prefix+file, unix.IN_OPEN)
	require.NoError(t, err)

	var pipe bytes.Buffer
	for _, o := range orders {
		pipe.Write(o.encode())
	}
	require.NoError(t, Run(prefix, nil, &pipe, &bytes.Buffer{}))
	require.NoError(t, events.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = events.Read(make([]byte, 4096))
	require.NoError(t, err)
}

func TestTheHelperReadsADirectoryWhateverItsName(t *testing.T) {
	prefix, dir := t.TempDir(), "/a \"b\"\n\xff"
	write(t, prefix+dir+"/file", []byte("x"))
	require.NoError(t, unix.Mkfifo(prefix+dir+"/fifo", 0o644))
	requireOpened(t, prefix, dir+"/file", Order{Why: Entered, Path: "/no/such/directory"}, Order{Why: Entered, Path: dir})
}

func TestTheHelperFindsALibraryAsTheLoaderWould(t *testing.T) {
	prefix := t.TempDir()
	write(t, prefix+"/env/bin/tool", loadertest.Library("/elsewhere:${ORIGIN}/none:$ORIGIN/../lib", []string{"libc.so.6", "liba.so.1"}))
	write(t, prefix+"/env/lib/liba.so.1.2", []byte("x"))
	require.NoError(t, os.Symlink("liba.so.1.2", prefix+"/env/lib/liba.so.1"))
	requireOpened(t, prefix, "/env/lib/liba.so.1.2", Order{Why: Loaded, Path: "/env/bin/tool"})
}

func TestTheHelperNeverLeavesTheMount(t *testing.T) {
	outside := t.TempDir()
	write(t, outside+"/secret", nil)
	write(t, outside+"/mnt/file", nil)
	require.NoError(t, os.Symlink(outside+"/secret", outside+"/mnt/absolute"))
	require.NoError(t, os.Symlink("../secret", outside+"/mnt/relative"))
	files, err := openMounted(outside + "/mnt")
	require.NoError(t, err)

	assert.True(t, files.touch("/file"))
	for _, path := range []string{"/absolute", "/relative", "/../secret"} {
		assert.False(t, files.touch(path), path)
	}
}
