#!/bin/bash
# Another process has a write transaction open on an SQLite database while the job preloads it. It rolls back, so the file never changes.
# Only then does a rank query the database. It must get the rows.   CONTROL=1 rolls back before the job starts.   It also passes with FLAG=--path.
# Run as root; acts as uid 4242 in private namespaces. Needs bindfs. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
T=${TREECACHE:-$BIN/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout 110 unshare -m -n -p -f --kill-child --mount-proc bash "$0"
d=$(mktemp -d /var/tmp/case.XXXXXX); trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT; mount -t tmpfs -o mode=755 work "$d" && cp "$T" "$d/treecache" && cd "$d" || exit 2
ip link set lo up; mount -t tmpfs shm /dev/shm; mkdir -m 1777 tmp; { cat /etc/passwd; echo "u:x:4242:4242::$d/fs:/bin/sh"; } >passwd
mount --bind passwd /etc/passwd && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse || exit 2
mkdir disk fs; chown 4242:4242 disk; bindfs -f disk fs & storage=$! # stands for shared storage
until mountpoint -q fs; do ((SECONDS < 20)) || exit 2; sleep 0.1; done; cd fs || exit 2
as() { setpriv --reuid 4242 --regid 4242 --groups 4300 env -i HOME="$d/fs" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" PATH="$d:/usr/bin:/bin" "$@"; }
right() { echo "RIGHT: $*"; exit 0; }; wrong() { echo "WRONG: $*"; exit 1; }; broken() { echo "the set-up failed"; exit 2; }
cd "$d/disk" || exit 2 # bindfs passes on no locks
as sh -c 'mkdir data; python3 -c "import sqlite3; c = sqlite3.connect(\"data/db\"); c.executescript(\"create table t(x); insert into t values (7)\")"' || broken
cat >"$d/other.py" <<'END'
import os, sqlite3, sys, time
c = sqlite3.connect("data/db", isolation_level=None); c.execute("begin immediate"); open(sys.argv[1] + "/held", "w")
while not os.path.exists(sys.argv[1] + "/started") and not sys.argv[2]: time.sleep(.05)
c.execute("rollback"); c.close(); open(sys.argv[1] + "/free", "w")
END
cat >"$d/rank.py" <<'END'
import os, sqlite3, sys, time
open(sys.argv[1] + "/started", "w")
while not os.path.exists(sys.argv[1] + "/free"): time.sleep(.05)
time.sleep(3); print("rows", *sqlite3.connect(f"file:{sys.argv[2]}?mode=ro", uri=True).execute("select x from t").fetchone())
END
as python3 "$d/other.py" "$d/tmp" "$CONTROL" &
until [ -e "$d/tmp/held" ]; do ((SECONDS < 20)) || broken; sleep 0.1; done; before=$(stat -c %z data/db)
sleep 1; as treecache run -q --cache-size 64MiB "${FLAG:---preload}" data -- python3 "$d/rank.py" "$d/tmp" "{treecache}$PWD/data/db" >"$d/log" 2>&1; status=$?
cat "$d/log"; [ "$before" = "$(stat -c %z data/db)" ] || broken
grep -qx 'rows 7' "$d/log" && ((!status)) && right "the query worked"
grep -q 'is locked by' "$d/log" && wrong "an unchanged database that nobody has locked gave an error, and the job exited $status"
broken
