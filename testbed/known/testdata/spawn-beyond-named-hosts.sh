#!/bin/bash
# Outside Slurm, the cache runs on the two machines of --hosts, with a tree in place. The driver spawns a worker on a third, which it names itself. CONTROL=1: nothing is in place.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/launch4.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
await() { until eval "$1"; do ((SECONDS < 120)) || { echo "gave up on: $1"; exit 2; }; sleep 0.1; done; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work data; echo old >data/f; cd work; echo n1 n2 >hosts
mpicc -o spawn -x c - <<'C' || exit 2
#include <mpi.h>
#include <stdlib.h>
int main(int c, char **v) {
	MPI_Comm other; MPI_Info where;
	MPI_Init(&c, &v); MPI_Comm_get_parent(&other);
	MPI_Info_create(&where); MPI_Info_set(where, "add-host", "n3");
	if (other == MPI_COMM_NULL) MPI_Comm_spawn("./spawn", MPI_ARGV_NULL, 1, where, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
	else system("echo worker ran");
	MPI_Barrier(other); return MPI_Finalize();
}
C
flag='--in-place /shared/fs/data'; [[ $CONTROL ]] && flag=
chown -R scientist: ..; sleep 1
on n1 as-user sh -c "cd /shared/fs/work; timeout 40 treecache run -q --hosts hosts $flag -- mpirun --mca btl self,tcp --mca btl_tcp_if_include eth0 -H n1 -n 1 ./spawn" >/shared/out 2>&1; rc=$?; cat /shared/out
grep -qx 'worker ran' /shared/out && right "the worker ran"
grep -q 'fork agent was not found' /shared/out || exit 2
((rc)) && right "the job failed"
wrong "no worker ran, and run exits 0"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 3 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
