#!/bin/bash
# A two-node job stages its input on each node's own disk, and still puts {treecache} before its path. The rank counts the files with glob.
# It must find them, or the job must fail. CONTROL=1: the same job on one node.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/steps2.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
await() { until eval "$1"; do ((SECONDS < 120)) || { echo "gave up on: $1"; exit 2; }; sleep 0.1; done; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work; cd work
cat >job.sh <<'JOB'
#!/bin/bash
DATA=/tmp/stage; srun sh -c "mkdir $DATA; touch $DATA/a $DATA/b"; sleep 1
treecache run -q -- srun python3 -c 'import glob, sys; print("found", len(glob.glob(sys.argv[1] + "/*")))' {treecache}$DATA
JOB
chown -R scientist: .; sleep 1
as-user sbatch -Q --wait -N$([[ $CONTROL ]] && echo 1 || echo 2) --exclusive -t 2 -o /shared/out job.sh; status=$?
cat /shared/out; ((status)) && right "the job failed"
grep -q '^found' /shared/out || exit 2
grep -q 'found 0' /shared/out || right "the ranks found their input"
wrong "the cache denied what storage allows, the ranks found no input, and the job exits 0"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
