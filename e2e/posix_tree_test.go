package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// crowdSize is the number of names in the odd tree's largest directory.
const crowdSize = 100_000

// oddNames are legal, but trip programs up.
var oddNames = []string{"\xff\xfe not UTF-8", "new\nline", "-dash", "a,b:c\\d", "é", "e\u0301", "...", ".-", ".wh.hidden", "+", strings.Repeat("n", unix.NAME_MAX)}

// writeOddTree fills top with every kind of thing that the POSIX checks look at.
func writeOddTree(t *testing.T, top string) {
	t.Helper()
	at := func(name string) string {
		p := filepath.Join(top, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(p), 0o755))
		return p
	}
	random := rand.NewChaCha8([32]byte{})
	write := func(name string, size int, mode uint32) {
		content := make([]byte, size)
		_, _ = random.Read(content)
		require.NoError(t, os.WriteFile(at(name), content, 0o600))
		require.NoError(t, unix.Chmod(at(name), mode))
	}

	for _, size := range []int{0, 1, 4095, 4096, 4097, item.ChunkSize - 1, item.ChunkSize, item.ChunkSize + 1} {
		write(fmt.Sprint("sizes/", size), size, 0o644)
	}
	write("big", 5*item.ChunkSize+123, 0o644)
	write("plain", 10_000, 0o644)
	for _, mode := range []uint32{0o400, 0o640, 0o755, 0o4755, 0o2711} {
		write(fmt.Sprintf("modes/%o", mode), 10, mode)
	}
	for _, name := range oddNames {
		write("names/"+name, 10, 0o644)
	}
	write(strings.Repeat("deep/", 60)+"leaf", 10, 0o644)
	for name, when := range map[string]time.Time{"exact": time.Unix(1_234_567_890, 123_456_789), "old": time.Unix(-86_400, 1), "epoch": time.Unix(0, 0), "late": time.Unix(1<<31+5, 0)} {
		write("times/"+name, 10, 0o644)
		require.NoError(t, os.Chtimes(at("times/"+name), when, when))
	}

	write("sparse", 10, 0o644)
	require.NoError(t, os.Truncate(at("sparse"), 9*item.ChunkSize))
	write("hard/a", 2*item.ChunkSize, 0o644)
	require.NoError(t, os.Link(at("hard/a"), at("hard/b")))
	require.NoError(t, os.Link(at("hard/a"), at("hard/sub/c")))
	for name, target := range map[string]string{
		"file": "../plain", "dir": "../hard/sub", "dangling": "nowhere", "self": "self", "ping": "pong", "pong": "ping",
		"long": strings.Repeat("./", 2000) + "file", "own": "/proc/self/status",
	} {
		require.NoError(t, os.Symlink(target, at("links/"+name)))
	}
	require.NoError(t, os.Symlink(at("plain"), at("absolute/link")))
	require.NoError(t, unix.Mkfifo(at("fifo"), 0o644))
	require.NoError(t, unix.Mknod(at("socket"), unix.S_IFSOCK|0o644, 0))
	require.NoError(t, os.Mkdir(at("empty"), 0o755))

	program, err := os.ReadFile("/bin/echo")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(at("bin/echo"), program, 0o755))
	require.NoError(t, os.WriteFile(at("bin/script"), []byte("#!/bin/sh\necho script \"$@\"\n"), 0o755))

	// Links to a few files fill a directory much sooner than new files would.
	crowd := filepath.Dir(at("crowd/0"))
	for i := range crowdSize {
		if name := fmt.Sprint(crowd, "/", i); i%1000 == 0 {
			require.NoError(t, os.WriteFile(name, []byte(name), 0o644))
		} else {
			require.NoError(t, os.Link(fmt.Sprint(crowd, "/", i-i%1000), name))
		}
	}
}
