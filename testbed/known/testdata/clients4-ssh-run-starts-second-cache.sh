#!/bin/bash
# After "start --in-place DATA", a task farm reaches the job's other node by ssh, and says "treecache run" there. DATA/f has changed since the start.
# CONTROL=1: it reaches that node by srun.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/clients4.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work data; echo old >data/f; cd work
reach='ssh n2'; [[ $CONTROL ]] && reach='srun -N1 -n1 -w n2'
cat >job <<J
#!/bin/bash -e
eval "\$(treecache start -q --in-place /shared/fs/data)"
echo "n1 reads \$(treecache run -- cat /shared/fs/data/f)"
echo new >/shared/fs/data/f
echo "n2 reads \$($reach /shared/bin/treecache run -q -- cat /shared/fs/data/f)"
treecache stop
J
chown -R scientist: ..; sleep 1
as-user sbatch -Q --wait -N2 --exclusive -t 1 -o /shared/out job; rc=$?
cat /shared/out; grep -q 'n1 reads old' /shared/out || exit 2
((rc == 0)) && grep -q 'n2 reads new' /shared/out && wrong "two steps of one job read two versions, and it exits 0"
right "exit $rc, and no step read new bytes in a job that passed"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
