#!/bin/bash
# `run -- {treecache-exec} ./driver`, whose driver calls srun once. n3 is up, but has no cache, since its /tmp is full.
# FORM=hosts: `run --hosts FILE -- srun -N1 ./driver` in the Slurm job. CONTROL=1: `run -- srun -N1 ./driver`, which rightly fails.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/launch3.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work in; touch in/{1,2,3}; cd work; printf 'n%d\n' 1 2 3 4 >hosts
printf '#!/bin/sh\necho $(hostname) found $(ls $1 2>/dev/null | wc -l)\n' >count
printf '#!/bin/sh\nsrun --overlap -N4 -n4 -w n[1-4] ./count $1\n' >driver
chmod 755 count driver; chown -R scientist: ..; sleep 1
on n3 mount -o remount,size=1m /tmp || exit 2
outer='-- srun --overlap -N1 -n1 -w n1'
if [[ $FORM == hosts ]]; then outer="--hosts hosts $outer"; elif [[ ! $CONTROL ]]; then outer='-- {treecache-exec}'; fi
as-user sbatch -Q --wait -N4 --exclusive -o /shared/out --wrap "treecache run -q $outer ./driver {treecache}/shared/fs/in"; status=$?
cat /shared/out; grep -q 'found 3' /shared/out || grep -q 'did not start' /shared/out || exit 2
((status == 0)) && grep -q 'found 0' /shared/out && wrong "a worker was told that its input does not exist, and the job exits 0"
right "status $status"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 4 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
