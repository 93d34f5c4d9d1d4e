package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAProgramThatProcHidesNeverLeavesThePrefixByALink(t *testing.T) {
	t.Parallel()
	backing, storage := writableStorage(t)
	shell(t, backing, "mkdir tree data; echo old >data/f; ln -s "+storage+"/data/f tree/link")
	local := t.TempDir()
	shell(t, local, "install -m 111 /bin/bash hidden")
	c := startCluster(t, 1, "--in-place", storage+"/tree")
	out := treecache(t, "exec", "--dir", c.state, "--", "sh", "-c", `cat "$0"; echo new >"$1/data/f"
		"$2" -c 'read word <"$0"; echo $word; echo spoilt >"$0" || echo refused' "$0"`, c.prefix(0)+storage+"/tree/link", storage, local+"/hidden")
	assert.Equal(t, "old\nold\nrefused\n", out.stdout)
	assert.Equal(t, "new\n", readText(t, backing, "data/f"))
}

func TestAProgramThatProcHidesFollowsALinkInPlaceAsItCame(t *testing.T) {
	t.Parallel()
	backing, storage := writableStorage(t)
	shell(t, backing, "mkdir -p tree/sub data; echo old >data/f; ln -s "+storage+"/data tree/sub/link")
	local := t.TempDir()
	shell(t, local, "install -m 111 /bin/bash hidden")
	c := startCluster(t, 1, "--in-place", storage+"/tree")
	out := treecache(t, "exec", "--dir", c.state, "--", local+"/hidden", "-c", `show() { read word <"$1"; echo $word; }
		show "$1$0/link/f"; echo new >"$0/link/f"
		for way in "$1" ""; do show "$way$0/link/f"; cd "$way$0"; show link/f; done`, storage+"/tree/sub", c.prefix(0))
	assert.Equal(t, "old\nold\nold\nnew\nnew\n", out.stdout, out.stderr)
	assert.Equal(t, "new\n", readText(t, backing, "data/f"))
}

func TestACallThatTheMountDoesNotKnowFollowsALinkInPlaceAsItCame(t *testing.T) {
	t.Parallel()
	const rank = `import ctypes, os, socket, sys
libc = ctypes.CDLL(None)
os.chdir(sys.argv[1]); os.mkdir("out/new")
server = socket.socket(socket.AF_UNIX); server.bind("tree/link/socket"); server.listen()
for prefix in "", sys.argv[2]:
    print(libc.inotify_add_watch(libc.inotify_init(), os.fsencode(prefix + sys.argv[1] + "/tree/link/new"), 2) > 0)
    os.chdir(prefix + sys.argv[1])
    print(libc.inotify_add_watch(libc.inotify_init(), b"tree/link/new", 2) > 0)
    print(socket.socket(socket.AF_UNIX).connect_ex("tree/link/socket") == 0)`
	backing, storage := writableStorage(t)
	shell(t, backing, "mkdir tree out; ln -s "+storage+"/out tree/link")
	c := startCluster(t, 1, "--in-place", storage+"/tree")
	out := treecache(t, "exec", "--dir", c.state, "--", "env", "TREECACHE_PLAIN_ERRORS=1", systemPython, "-c", rank, storage, c.prefix(0))
	assert.Equal(t, "True\nTrue\nTrue\nFalse\nFalse\nFalse\n", out.stdout, out.stderr)
}

func TestALinkInPlaceStaysInTheCacheThroughAContainersMount(t *testing.T) {
	t.Parallel()
	backing, storage := writableStorage(t)
	shell(t, backing, "mkdir tree data; echo old >data/f; ln -s "+storage+"/data/f tree/link")
	local := t.TempDir()
	shell(t, local, "install -m 111 /bin/bash hidden; mkdir at empty")
	c := startCluster(t, 1, "--in-place", storage+"/tree")
	assert.Equal(t, "old\n", readText(t, c.prefix(0)+storage, "tree/link"))
	shell(t, storage, "echo new >data/f")
	for mount, dir := range map[string]string{
		`--bind "$1$2/tree"`: "at", `--bind "$1$2"`: "at/tree", `--bind "$1"`: "at" + storage + "/tree", `-t overlay -o "lowerdir=$1$2/tree:empty" none`: "at",
	} {
		out := treecache(t, "exec", "--dir", c.state, "--", "unshare", "-Urm", "sh", "-c", `cd "$0"; mount `+mount+` at
			for shell in bash ./hidden; do $shell -c 'read word <"$0"; echo $word; echo spoilt >"$0" || echo refused' "$3/link"; done`, local, c.prefix(0), storage, dir)
		assert.Equal(t, "old\nrefused\nold\nrefused\n", out.stdout, "%s: %s", mount, out.stderr)
	}
	assert.Equal(t, "new\n", readText(t, backing, "data/f"))
}

// The mount does not know open_tree, just as it does not know a 32-bit openat.
func TestAnUnknownCallFromADirectoryUnderThePrefixStaysThere(t *testing.T) {
	t.Parallel()
	const rank = `import ctypes, os, sys
os.chdir(sys.argv[1])
for prefix in "", sys.argv[2]:
    print(os.readlink("/proc/self/fd/%d" % ctypes.CDLL(None).syscall(428, os.open(prefix + sys.argv[1], 0), b"link", 0)))`
	backing, storage := writableStorage(t)
	shell(t, backing, "mkdir tree out; ln -s "+storage+"/out tree/link")
	c := startCluster(t, 1, "--in-place", storage+"/tree")
	out := treecache(t, "exec", "--dir", c.state, "--", systemPython, "-c", rank, storage+"/tree", c.prefix(0))
	assert.Equal(t, storage+"/out\n"+c.prefix(0)+storage+"/out\n", out.stdout, out.stderr)
}
