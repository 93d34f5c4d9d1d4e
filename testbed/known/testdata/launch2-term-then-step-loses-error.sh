#!/bin/bash
# After 'start', every process of the job on the first node gets SIGTERM, as from 'scancel --full --signal=TERM'. The script catches it, and runs a last step.
# That step's program swallows an error of the cache. FORM=stop: the step has no error, and the script then calls 'treecache stop'.
# CONTROL=1: only the script gets the signal.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/launch2.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work; cd work
mkdir data; for i in 1 2 3; do echo $i >data/$i.in; done
cat >job.sh <<'JOB'
#!/bin/bash
eval "$(treecache start -q)"
last() {
	sleep 30 # the ranks that were running save their work
	[[ $1 == stop ]] || echo 4 >data/3.in
	treecache run -- srun -N1 -n1 bash -c 'echo "read $(cat $0/{1,2,3}.in | wc -l) of 3"' {treecache}$PWD/data || exit
	[[ $1 != stop ]] || treecache stop
	exit
}
trap 'last $1' TERM
echo $$ >pids; [[ $2 ]] || pgrep -f '^[^ ]*treecache start.*--daemon' >>pids # this cluster has its own process IDs, and no cgroups
touch up; sleep 100 & wait
JOB
chown -R scientist: .; sleep 1
as-user sbatch -Q --wait -N2 --exclusive -o /shared/out job.sh ${FORM:-error} $CONTROL & job=$!
until [[ -e up ]]; do ((SECONDS < 60)) || exit 2; sleep 0.1; done
kill -TERM $(<pids); wait $job; status=$?; cat /shared/out
if [[ $FORM == stop ]]; then
	grep -q 'read 3 of 3' /shared/out || exit 2
	((status)) && wrong "no rank had an error, and the job exits $status"
	right "the job exits 0"
fi
((status)) && right "the job failed"
grep -q 'read 2 of 3' /shared/out || exit 2
wrong "the rank was given an error, and the job exits 0"
END
chmod -R 755 "$W/bin" "$W/disk"
chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
