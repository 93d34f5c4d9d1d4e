package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOutsideJobsThePrefixIsStorageAndOpensNothing(t *testing.T) {
	c := inCentre(t, `
# try prints a label, and the command's output or the reason for which it failed.
try() { echo "$1: $("${@:2}" 2>&1 | sed 's/.*: //')"; }
flags() { findmnt --noheadings --output VFS-OPTIONS --mountpoint "/treecache$1" | tail -1; }
read_only() { [[ $(flags "$1") == ro,* ]]; }
data=/treecache/shared/storage/env/data

try login as-user cat $data
try "shared node" as-user srun --ntasks=1 --nodelist=n1 sh -c "[ $data -ef storage/env/data ] && cat $data"
try "another user's mount" env AS=postdoc as-user cat $data
try "twin of a venv" as-user cat /treecache/.treecache-scripts/shared/storage/env/data
try "not listed" as-user /treecache/usr/bin/echo runs
try top as-user touch /treecache/new
try write as-user touch /treecache/shared/new
await read_only /shared/storage
try "write in a submount" as-user touch /treecache/shared/storage/new
try "writable host" on n4 as-user sh -c 'echo written >/treecache/shared/new; cat /shared/new'

mount --mkdir -t tmpfs -o nosuid,nodev,noexec none late
await read_only /shared/late
try "later mount" flags /shared/late
try "its real path" as-user sh -c 'echo written >late/file; cat /treecache/shared/late/file'
umount late
try unmounted cat /treecache/shared/late/file

# A bind gets its flags after it is made, and the kernel repeats that step nowhere.
on n4 mount --bind /tmp /shared/late
on n4 mount -o remount,bind,ro,nosuid,nodev,noexec /shared/late
bound() { on n4 findmnt --noheadings --output VFS-OPTIONS --mountpoint /treecache/shared/late --options +noexec; }
await bound >/dev/null
try "later flags" bound
on n4 umount /shared/late

mkdir -p /vault/closed/fs /whole
chown scientist /vault/closed
chmod 700 /vault/closed
mount --bind backing/env /vault/closed/fs
await read_only /vault/closed/fs
try "parent's owner" as-user cat /treecache/vault/closed/fs/data
try "closed parent" env AS=postdoc as-user cat /treecache/vault/closed/fs/data

restart() {
	kill "$1" "$view"
	await test ! -e "/proc/$view/fd/0"
	"${@:2}"
	treecache site view --once
	treecache site view &
	view=$!
}
view=$(</run/cluster/login.view.pid)
restart -KILL mount -t tmpfs none late
try "after a crash" as-user touch /treecache/shared/late/new
bindfs -f backing/env /whole &
server=$!
await test -e /whole/data
await read_only /whole
restart -TERM try stopped as-user cat $data
try "real storage" as-user cat storage/env/data
try restarted as-user cat $data

# A FUSE server ends only when no mount of it is left.
try "mounted first" cat /treecache/whole/data
umount /whole
wait $server
mount --bind backing/env /whole
await test -e /treecache/whole/data
try "mounted again" cat /treecache/whole/data
await idle`, "treecache", "shared-nodes", "CENTRE_SITE=mount = /vault/closed/fs /whole\nwritable-on = n4")
	assert.Equal(t, `login: cached
shared node: cached
another user's mount: Permission denied
twin of a venv: cached
not listed: runs
top: Read-only file system
write: Read-only file system
write in a submount: Read-only file system
writable host: written
later mount: ro,nosuid,nodev,noexec,relatime
its real path: written
unmounted: No such file or directory
later flags: ro,nosuid,nodev,noexec,relatime
parent's owner: cached
closed parent: Permission denied
after a crash: Read-only file system
stopped: cached
real storage: cached
restarted: cached
mounted first: cached
mounted again: cached
`, c.stdout)
}

func TestTheViewMissesNoMountThatComesWhileItBinds(t *testing.T) {
	// Each unmount has the service bind the directory again, while a burst of mounts arrives there, as at boot.
	c := inCentre(t, `
for round in {1..10}; do
	await mountpoint --quiet /treecache/burst
	python3 -c '
import ctypes, tempfile
libc = ctypes.CDLL(None)
libc.umount2(b"/treecache/burst", 2)
for _ in range(60):
    assert libc.mount(b"none", tempfile.mkdtemp(dir=b"/burst"), b"tmpfs", 0, None) == 0'
	all_there() { [ "$(grep -c ' /treecache/burst/' /proc/mounts)" = 60 ]; }
	await all_there
	umount /burst/*
	rmdir /burst/*
done
echo "$round rounds"`, "treecache", "CENTRE_SITE=mount = /burst", "CENTRE_PREPARE=mkdir /burst")
	assert.Equal(t, "10 rounds\n", c.stdout)
}
