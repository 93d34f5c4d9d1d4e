#!/bin/bash
# The ranks of a large first launch start alike, and only after 5 s does each open a file of its own choice. They get EIO.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: they open it at once, and so start in waves.
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 200 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -p /mnt/{store/sw,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp HOME=/mnt/tmp GOMAXPROCS=2
mkdir store/sw/{0..7}
for dir in {0..7}; do for file in {0..79}; do echo code >"store/sw/$dir/$file"; done; done; sleep 2
# The 640 files take 38 s.
./standin serve --listen 127.0.0.1:7000 --dir store --ops 50 >served &
until [ -s served ]; do sleep .05; done
./standin mount --server 127.0.0.1:7000 shared >mounted &
until [ -s mounted ]; do sleep .05; done
echo 127.0.0.1 >hosts
./treecache plan --hosts hosts --nodes-per-host 8 --port 12000 --ranks 80 --software /mnt/shared/sw --no-remember --out job || fail plan
./treecache node --job job --dir state --cache-size 64MiB >ready 2>job.log &
until [ "$(grep -c ^ready ready)" = 8 ]; do sleep .1; done
ranks=() failed=0 start=5; [ -z "$CONTROL" ] || start=0
for slot in {0..7}; do
	./treecache exec --dir state --slot "$slot" -- \
		sh -c "sleep $start; seq 0 79 | xargs -P80 -I% cat {treecache}/mnt/shared/sw/$slot/%" >/dev/null 2>&1 & ranks+=($!)
done
for rank in "${ranks[@]}"; do wait "$rank" || failed=1; done
((failed)) || { echo "RIGHT: all ranks had their files after $SECONDS s"; exit 0; }
grep -q 'did not arrive in time' job.log || fail 'the job did not run'
echo "WRONG: all ranks had been let start, and overloaded storage"; exit 1
