#!/bin/bash
# A symlink's target passes through another symlink, and then climbs past /, where the kernel stops. CONTROL=1: just enough '..'.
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
mkdir -p a/b/in work; echo content >file; ln -s ../.. a/b/in/top
ln -s "top/../../..$([[ $CONTROL ]] || echo /..)/shared/fs/file" a/b/in/link
chown -hR scientist: .; sleep 1; cd work; [[ $(<../a/b/in/link) == content ]] || exit 2
as-user sbatch -Q --wait -N2 --exclusive -t 2 -o /shared/out --wrap 'treecache run -q -- srun -N1 -n1 sh -c "cat {treecache}/shared/fs/a/b/in/link; true"'; status=$?
cat /shared/out; grep -qx content /shared/out || ((status)) && right "the file was read, or the job failed"
grep -q 'No such file' /shared/out || exit 2
wrong "a file that exists was not found"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
