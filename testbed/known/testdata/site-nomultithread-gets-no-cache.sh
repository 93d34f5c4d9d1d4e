#!/bin/bash
# A job with --exclusive has every CPU of its nodes, so /treecache should be its cache, and storage should serve a file at most 3 times.
# On nodes with two threads a core, add --hint=nomultithread (or --threads-per-core=1), and the prolog takes the job for one that shares.
# /treecache is then live storage, with no message: every node reads for itself, and ranks see a file's edits in the middle of the job.
#   CONTROL=1   the same job without that option
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
export CENTRE_SLURM= # only 22.05 shows it
W=$(mktemp -d /var/tmp/threads.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,storage,disk} && cp "${TREECACHE:?}" "${BIN:?}/standin" "$W/bin" || exit 2
head -c 1000000 /dev/urandom >"$W/disk/input"; chmod 644 "$W/disk/input"
cat >"$W/bin/drive" <<'E'
#!/bin/bash
await() { until "$@"; do ((SECONDS < 60)) || exit 2; sleep 0.1; done; }
standin serve --listen 10.1.0.254:7000 --dir disk >served &
await test -s served
chown scientist storage
for node in n1 n2 n3 n4; do
	on $node as-user standin mount --server 10.1.0.254:7000 /shared/storage >$node.mounted &
	await test -s $node.mounted
done
as-user sbatch --quiet --wait -N4 --exclusive $([[ ${CONTROL-} ]] || echo --hint=nomultithread) -o out \
	--wrap 'squeue -h -o "the job has %C of 32 CPUs"; srun --ntasks=4 md5sum /treecache/shared/storage/input' || { cat out; exit 2; }
cat out
fetches=$(standin counts --server 10.1.0.254:7000 --paths | sed -n 's/.*"input": \([0-9]*\).*/\1/p')
echo "storage served the input ${fetches:?} times"
((fetches <= 3)) || exit 10
E
chmod 755 "$W"/bin/*
CENTRE="treecache shared-nodes" \
	CENTRE_PREPARE='sed -i "s/CPUs=2 RealMemory=4096/Sockets=1 CoresPerSocket=4 ThreadsPerCore=2 RealMemory=16384/; s/CR_CPU_/CR_Core_/" /etc/slurm/slurm.conf' \
	timeout 170 testbed/slurm/cluster 4 "$W" drive
case $? in
0) echo "RIGHT: the job had a cache" ;;
10) echo "WRONG: a job with whole nodes had no cache, and every node read storage"; exit 1 ;;
*) echo "the set-up failed"; exit 2 ;;
esac
