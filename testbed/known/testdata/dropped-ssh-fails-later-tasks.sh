#!/bin/bash
# After 'treecache start', the launcher's ssh connections are killed. A task on the healthy n2 then reads its file, and must exit 0.
# CONTROL=1: they get SIGUSR1, which they outlive.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk/data} && cp "${TREECACHE:-${BIN:?}/treecache}" "$W/bin/treecache" || exit 2
echo old >"$W/disk/data/f"
cat >"$W/drive" <<'END'
await() { until eval "$*"; do ((SECONDS < 100)) || { echo "gave up on: $*"; exit 2; }; sleep 0.1; done; }
wrong() { echo "WRONG: $*"; exit 10; }
bindfs /shared/disk /shared/fs || exit 2; sleep 1
signal=KILL; [[ -z $CONTROL ]] || signal=USR1
printf '%s\n' n1 n2 n3 >hosts
cat >job.sh <<'JOB'
eval "$(treecache start -q)"
echo $$ >begun; until [ -e go ]; do sleep 0.1; done
SECONDS=0
ssh n2 "PBS_JOBID=$PBS_JOBID PBS_NODEFILE=$PBS_NODEFILE TREECACHE_CACHE='$TREECACHE_CACHE' /shared/bin/treecache run -q -- cat {treecache}/shared/fs/data/f"
echo "task $? after $SECONDS s"
treecache stop; echo "stop $?"
JOB
on n1 as-user PBS_JOBID=1.server PBS_NODEFILE=/shared/hosts bash -c 'exec -a pbs_mom bash -c "setsid -w bash job.sh; true"' >out 2>&1 & job=$!
await test -s begun
pkill -$signal -x ssh # this cluster has its own process IDs
sleep 3; touch go; wait $job; cat out
grep -qx old out || exit 2
grep -q '^task 0' out || wrong "a task that had no error failed: $(grep ^task out)"
echo RIGHT
END
CONTROL=${CONTROL-} timeout 115 testbed/slurm/cluster 3 "$W" bash drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
