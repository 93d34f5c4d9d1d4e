#!/bin/bash
# After `treecache start` in a batch job under `set -e`, a plain srun runs `cat FILES | wc -l`. The reader is killed for ESTALE,
# but its shell is no wrapped rank and goes on. The job is COMPLETED with a wrong result. CONTROL=1 changes no file.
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
#!/bin/bash -e
eval "$(treecache start -q)"
sleep 1; [[ $1 ]] || echo new >/shared/fs/data/b/f; sleep 2; touch began
srun -N1 -n1 -w n2 sh -c 'cat $TREECACHE_PREFIX/shared/fs/data/[abc]/f | wc -l >answer'
END
submit; ended; [[ -e began ]] || broken "no cache started"
[[ $state = COMPLETED && $(<answer) != 3 ]] && wrong "the job is COMPLETED with $(<answer) of 3 files"
right "the job is $state"
DRIVE
chmod -R 755 "$W/bin"; chown -R 4242:4242 "$W/disk"
CENTRE=${SITE:+treecache} CONTROL=${CONTROL-} timeout 120 testbed/slurm/cluster 3 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
