#!/bin/bash
# After `treecache start` on n1, a task on n2 calls `treecache run -- SCRIPT`, which starts a rank on n3. The cache's agent on n3 is
# killed under that rank, which then finds no input. That run exits 0, and the script goes on. CONTROL=1 calls the same run on n1.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/treecache-case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk/data}; cp "${TREECACHE:-${BIN:?}/treecache}" "$W/bin/treecache" || exit 2
for d in a b c; do mkdir "$W/disk/data/$d"; echo old >"$W/disk/data/$d/f"; done
cat >"$W/bin/drive" <<'DRIVE'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
broken() { echo "set-up failed: $*"; exit 2; }
await() { until eval "$1"; do ((SECONDS < 90)) || broken "gave up on $1"; sleep 0.1; done; }
submit() { on n1 as-user env -C /shared salloc -Q --exclusive -N3 bash -e job.sh "$CONTROL" >log 2>&1 & }
ended() { wait $! && state=COMPLETED || state=FAILED; cat log; }
bindfs /shared/disk /shared/fs && cd /shared && sleep 1 || broken bindfs
cat >steps.sh <<'END'
srun --overlap -N1 -n1 -w n3 sh -c 'cat $TREECACHE_PREFIX/shared/fs/data/a/f; echo $TREECACHE_PREFIX >prefix; until [ -e go ]; do sleep .1; done
ls $TREECACHE_PREFIX/shared/fs/data/*/f 2>/dev/null | wc -l >answer'
END
cat >job.sh <<'END'
#!/bin/bash -e
eval "$(treecache start -q)"
node=n2; [[ $1 ]] && node=n1
srun -N1 -n1 -w $node treecache run -- sh steps.sh
END
submit; await '[[ -s prefix ]]'; agent=$(for p in $(pgrep -u 4242 -f '^[^ ]*treecache agent'); do grep -q 'freezer:.*/n3/' /proc/$p/cgroup && echo $p; done)
kill -KILL $agent || broken kill; sleep 4; touch go; ended
[[ $state = COMPLETED && $(<answer) != 3 ]] && wrong "the job is COMPLETED with $(<answer) of 3 files"
right "the job is $state"
DRIVE
chmod -R 755 "$W/bin"; chown -R 4242:4242 "$W/disk"
CENTRE=${SITE:+treecache} CONTROL=${CONTROL-} timeout 120 testbed/slurm/cluster 3 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
