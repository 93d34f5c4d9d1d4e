#!/bin/bash
# n4 is up, but has no cache, since its /tmp is full. The only rank runs on n2, wrapped, and srun feeds it a cached file (srun -i {treecache}/...). Nothing launches a worker.
# FORM=marks: "run -- {treecache-exec} sh -c \"treecache run -- srun ...\"", all of whose ranks are wrapped. CONTROL=1: no fault.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/check4.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
await() { until eval "$1"; do ((SECONDS < 120)) || { echo "gave up on: $1"; exit 2; }; sleep 0.1; done; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work in; echo input >in/deck; cd work; chown -R scientist: ..; sleep 1
[[ $CONTROL ]] || on n4 mount -o remount,size=1m /tmp || exit 2
one='srun --overlap -N1 -n1 -w n2' deck={treecache}/shared/fs/in/deck
line="$one -i $deck cat"; [[ $FORM ]] && line="{treecache-exec} sh -c 'treecache run -- $one cat $deck'"
as-user sbatch -Q --wait -N4 --exclusive -o /shared/out --wrap "treecache run -q --path ../in -- $line"; rc=$?; cat /shared/out
grep -qx input /shared/out || exit 2
((rc)) || right "the job exits 0"
wrong "the job did all its work rightly, nothing ran on n4, and it is failed"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 4 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
