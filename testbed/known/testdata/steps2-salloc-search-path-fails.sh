#!/bin/bash
# Under salloc, on a login node, a search path is given {treecache}, for the ranks. Nothing on the login node needs a file from there.
# By default it is PATH, and srun is behind timeout. FORM=library: LD_LIBRARY_PATH, between start and stop. CONTROL=1: the same script under sbatch.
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
mkdir sw work; printf '#!/bin/sh\necho solved\n' >sw/solve; chmod 755 sw/solve; cd work
cat >job.sh <<'JOB'
#!/bin/bash -e
if [[ $1 == library ]]; then
	eval "$(treecache start -q --path /shared/fs/sw)"
	LD_LIBRARY_PATH={treecache}/shared/fs/sw treecache run -- srun {treecache}/shared/fs/sw/solve
	treecache stop
else
	PATH={treecache}/shared/fs/sw:$PATH treecache run -q --path /shared/fs/sw -- timeout 60 srun solve
fi
JOB
chmod 755 job.sh; chown -R scientist: ..; sleep 1
if [[ $CONTROL ]]; then as-user sbatch -Q --wait -N2 --exclusive -o /shared/out job.sh $FORM
else as-user salloc -Q -N2 --exclusive ./job.sh $FORM >/shared/out 2>&1; fi
status=$?; cat /shared/out
((status == 0)) && [[ $(grep -c solved /shared/out) == 2 ]] && right "the job ran, and exits 0"
wrong "a good job exits $status"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
