#!/bin/bash
# At a site, a job of three nodes loses its first, and its cache goes on. `treecache status --job` on the login node must describe it.
# CONTROL=1: the job loses its last node.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk,logs}; chmod 777 "$W/logs"; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/drive" <<'END'
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
broken() { echo "the set-up failed: $*"; exit 2; }
await() { until eval "$*"; do ((SECONDS < 80)) || broken "gave up on $*"; sleep 0.1; done; }
install -d -o scientist -g scientist /shared/disk/me; bindfs /shared/disk /shared/fs || broken bindfs
H=/shared/fs/me; cd $H
me() { as-user HOME=$H PATH=$H/env/bin:$PATH bash -ec "$*"; }
me "echo content >f; sleep 1; sbatch -Q -N3 --no-kill -o /shared/logs/job --wrap 'srun cat /treecache$H/f; touch /shared/logs/begun; sleep 100'"
await test -e /shared/logs/begun
lost=n1; [[ -z $CONTROL ]] || lost=n3
ip link set $lost-eth0 down && ip link set $lost-fast0 down || broken cut
sleep 5; on n2 as-user treecache status --job 1 | grep '2 of 3' || broken "the cache did not go on"
said=$(as-user timeout 40 treecache status --job 1 2>&1); status=$?; echo "$said"
[[ $said == *'2 of 3 nodes up'* ]] && right "status described the job"
wrong "two nodes serve the job, but status exited $status (124 is no answer in 40 s)"
END
CENTRE=treecache CONTROL=${CONTROL-} FORM=${FORM-} timeout 110 testbed/slurm/cluster 3 "$W" bash /shared/drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
