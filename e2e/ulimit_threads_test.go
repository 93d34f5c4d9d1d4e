package e2e

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The rank takes every thread that it may, and then has its node start a new cache process.
func TestRanksThatUseUpTheirThreadsLeaveTheNodeItsOwn(t *testing.T) {
	needRoot(t)
	t.Parallel()
	const rank = `import os, signal, sys, threading
threading.stack_size(1 << 18)
def fill():
    try:
        while True: threading.Thread(target=threading.Event().wait, daemon=True).start()
    except RuntimeError: pass
def is_cache(pid):
    try: return os.stat("/proc/" + pid).st_uid == os.getuid() and open("/proc/" + pid + "/cmdline").read().split("\0")[1:2] == ["cache-process"]
    except OSError: return False
cache = int(next(filter(is_cache, filter(str.isdigit, os.listdir("/proc")))))
fill()
os.kill(cache, signal.SIGKILL)
while os.path.exists("/proc/%d" % cache): pass
fill()
print(sum(len(open("%s/env/%d" % (sys.argv[1], i)).read()) for i in range(100)))`
	// The limit is on all of a user's threads, so this user is one that nothing else runs as.
	const script = `mount -t tmpfs none /mnt; mknod -m 666 /mnt/fuse c 10 229; mount --bind /mnt/fuse /dev/fuse; mkdir /mnt/env; cd /mnt
		for i in $(seq 0 99); do echo x >env/$i; done
		echo "counted:x:$1:$1::/mnt:/bin/sh" | cat /etc/passwd - >passwd; mount --bind passwd /etc/passwd
		user="setpriv --reuid $1 --regid $1 --clear-groups env TMPDIR=/mnt"
		for i in $(seq 200); do $user sleep 600 >/dev/null 2>&1 & done
		until [ "$(pgrep -c -U $1)" = 200 ]; do sleep 0.1; done
		for way in --path --in-place; do
			$user prlimit --nproc=600 $0 local --nodes 1 -q --no-remember --cache-size 64M $way env -- "$2" -c "$3" {treecache}/mnt
		done`
	out := startProgram(t, "unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
		"sh", "-ec", script, treecachePath, strconv.Itoa(1<<23+os.Getpid()), systemPython, rank).wait(t)
	require.Equal(t, "200\n200\n", out.ok(t))
	assert.NotContains(t, out.stderr, "fatal error")
}
