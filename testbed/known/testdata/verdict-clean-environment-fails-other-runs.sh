#!/bin/bash
# Two runs share a started cache. A rank of one starts a child with an environment of its own, and that child gets ESTALE.
# The other run, which is on another node and reads nothing, fails too. CONTROL=1 lets the child keep its environment.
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
submit() { id=$(as-user sbatch --parsable --exclusive -N3 -o log job.sh "$CONTROL") || broken sbatch; }
ended() { await 'state=$(squeue -h -t all -j $id -o %T); [[ $state =~ COMPLETED|FAILED|CANCELLED ]]'; cat log; }
bindfs /shared/disk /shared/fs && cd /shared && sleep 1 || broken bindfs
cat >job.sh <<'END'
#!/bin/bash
eval "$(treecache start -q)"
sleep 1; echo new >/shared/fs/data/b/f; sleep 2
treecache run -- srun -N1 -n1 -w n3 sh -c 'touch up; until [ -e go ]; do sleep .1; done' & other=$!
until [ -e up ]; do sleep .1; done; clean=-i; [[ $1 ]] && clean=
treecache run -- srun -N1 -n1 -w n2 sh -c "env $clean cat $TREECACHE_PREFIX/shared/fs/data/b/f; true"; echo $? >struck
touch go; wait $other; echo $? >other
END
submit; ended; [[ -s other && $(<struck) != 0 ]] || broken "the first run did not fail"
[[ $(<other) = 0 ]] || wrong "a run that read nothing exited $(<other) for the error of another"
right "only the run with the error failed"
DRIVE
chmod -R 755 "$W/bin"; chown -R 4242:4242 "$W/disk"
CENTRE=${SITE:+treecache} CONTROL=${CONTROL-} timeout 120 testbed/slurm/cluster 3 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
