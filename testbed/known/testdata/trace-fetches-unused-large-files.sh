#!/bin/bash
# A program reads 40 files of 16 MiB from a snapshot. Its next launch reads only four of them, and costs storage over twice what no cache would.
# Run as root. Needs python3. Exits 1 if the bug shows, 0 if not, 2 if its set-up fails.
T=$(realpath -e "${TREECACHE:-$BIN/treecache}") || exit 2
if [ -z "$INSIDE" ]; then
	d=$(mktemp -d -p /var/tmp) || exit 2
	INSIDE=$d timeout -s KILL 300 unshare -mnpf --kill-child --mount-proc bash "$0"; rc=$?
	rmdir "$d"; exit $((rc > 1 ? 2 : rc))
fi
set -e; trap 'echo "set-up failed at line $LINENO"; exit 2' ERR
d=$INSIDE; mount -t tmpfs -o size=3g x "$d"; cp "$T" "$BIN/standin" "$d"; cd "$d"
ip link set lo up; mkdir -p disk/sw fs nodes; export TREECACHE_MEMORY=$d/memory
for i in $(seq 10 49); do head -c 16M /dev/urandom >"disk/sw/$i"; done
./standin serve --listen 127.0.0.1:7000 --dir disk >listening & disown
until [ -s listening ]; do sleep .05; done
./standin mount --server 127.0.0.1:7000 fs >/dev/null 2>&1 & disown
until mountpoint -q fs; do sleep .05; done
count() { ./standin counts --server 127.0.0.1:7000 | python3 -c 'import json, sys; print(json.load(sys.stdin)["ops"]["total"])'; }
program='import sys, time
for name in sys.argv[2:]: open(sys.argv[1] + "/" + name, "rb").read()
time.sleep(2)'
launch() { ./treecache local -q --nodes 1 --dir nodes --cache-size 1G --no-find --snapshot fs/snap --software fs/sw -- /usr/bin/python3 -c "$program" "{treecache}$d/fs/sw" "$@" 2>log; }
sleep 1; from=$(count); python3 -c "$program" fs/sw 45 22 38 30; plain=$(($(count) - from))
./treecache snapshot save fs/sw --out disk/snap >log 2>&1; sleep 4
launch $(seq 10 49); from=$(count); launch 45 22 38 30; cached=$(($(count) - from)); trap - ERR; set +e
echo "trace-fetches-unused-large-files: $cached operations; with no cache, $plain"
((cached <= 2 * plain))
