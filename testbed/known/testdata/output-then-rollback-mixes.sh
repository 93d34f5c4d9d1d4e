#!/bin/bash
# A job writes its log in its data set's directory. Later, another machine renames a new version of that directory into place,
# and rolls it back while storage's server, which goes by paths (bindfs), is opening a file. A lease stands for a busy server.
# The rank should get the old bytes or an error. It gets the withdrawn version's, and the job exits 0.
# CONTROL=1 writes no log.
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 100 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; tc=$d/treecache; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp home; mkdir disk fs
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse; setup mount -t tmpfs shm /dev/shm
user() { setpriv --reuid 65534 --regid 65534 --clear-groups env -i HOME="$d/home" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=128MiB PATH=/usr/bin:/bin "$@"; }

for version in data:A data.new:B; do
	mkdir -p "disk/${version%:*}/tables"
	head -c 4M /dev/zero | tr '\0' "${version#*:}" >"disk/${version%:*}/tables/t.bin"
done
chown 65534 disk/data
cat >main.py <<'END'
import os, sys, time
table, log = sys.argv[1:]
os.stat(table)
open(log, 'w').close()
open('tmp/began', 'w').close()
while not os.path.exists('tmp/go'): time.sleep(.05)
print(bytes(set(open(table, 'rb').read())).decode())
END
cat >update.py <<'END'
import fcntl, os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
while not os.path.exists('tmp/began'): time.sleep(.05)
time.sleep(2)  # without this pause the rank gets ESTALE
fcntl.fcntl(os.open('disk/data.new/tables/t.bin', os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
os.rename('disk/data', 'disk/data.old'); os.rename('disk/data.new', 'disk/data')
open('tmp/go', 'w').close()
signal.sigwait([signal.SIGIO])  # the server is opening it
os.rename('disk/data', 'disk/data.new'); os.rename('disk/data.old', 'disk/data')
END
setup bindfs -o allow_other disk fs; sleep 2
/usr/bin/python3 update.py &
if [ -n "${CONTROL:-}" ]; then out=/dev/null; else out=$d/fs/data/job.log; fi
got=$(user "$tc" run --quiet -- /usr/bin/python3 -B main.py "{treecache}$d/fs/data/tables/t.bin" "$out" 2>log); status=$?
[ -e tmp/go ] || { cat log; echo "set-up failed"; exit 2; }
echo "the job printed '$got', and exited $status"
case $got in *B*) echo "BUG: bytes of another file, with no error"; exit 1; esac
echo right
