#!/bin/bash
# With /tmp and /dev/shm both mounted noatime, a script on a login node finds no input, and the job exits 0.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
mkdir "$W/disk/data"; for i in 1 2 3; do echo "case $i" >"$W/disk/data/$i.in"; done
cat >"$W/disk/sweep.sh" <<'END'
#!/bin/bash
srun true
shopt -s nullglob
for case in "$1"/*.in; do srun -N1 -n1 cat "$case"; done >results
echo "$(wc -l <results) cases done"
END
cat >"$W/bin/drive" <<'END'
#!/bin/bash
bindfs /shared/disk /shared/fs && cd /shared/fs && sleep 1 || exit 2
[[ $CONTROL ]] || { mount -o remount,bind,noatime /tmp && mount -t tmpfs -o noatime none /dev/shm; } || exit 2
as-user salloc -Q -N2 --exclusive -t 3 sh -c 'treecache run --path data -- ./sweep.sh {treecache}/shared/fs/data; echo "exit $?"' >/shared/out 2>&1
cat /shared/out; grep -q ^exit /shared/out || exit 2
grep -q '^3 cases' /shared/out && { echo "RIGHT: the script found its input"; exit 0; }
grep -qx 'exit 0' /shared/out && { echo "WRONG: files that exist were not found, and the job exited 0"; exit 10; }
echo "RIGHT: the job failed"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -R 4242:4242 "$W/disk"
CENTRE= CONTROL=${CONTROL-} timeout 220 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
