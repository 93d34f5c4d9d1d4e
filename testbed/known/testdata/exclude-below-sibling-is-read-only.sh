#!/bin/bash
# `--software src --exclude out/run1`, where the code finds ../out/run1 through __file__. The directory is read-only, and the job fails
# with EROFS, for which errors.md advises --exclude. 8ddf5a4e writes there.
#   CONTROL=1   --exclude out
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
mkdir -p "$W"/{bin,fs,disk/work/{src,out/run1}}; cp "${TREECACHE:-${BIN:?}/treecache}" "$W/bin/treecache" || exit 2
echo 'import pathlib; (pathlib.Path(__file__).parent.parent / "out/run1/result").write_text("42")' >"$W/disk/work/src/train.py"
cat >"$W/bin/drive" <<'E'
#!/bin/bash
bindfs /shared/disk /shared/fs && cd /shared/fs/work && sleep 2 || exit 2
dir=out/run1; [[ ! $CONTROL ]] || dir=out
as-user sbatch -Q --wait -N2 --exclusive -o /shared/out --wrap "treecache run -q --software src --exclude $dir -- srun python3 src/train.py"
cat /shared/out
grep -q 'Read-only file system' /shared/out && { echo "WRONG: the excluded directory was read-only"; exit 10; }
[[ -s out/run1/result ]] || exit 2
echo "RIGHT: the job wrote its result"
E
chmod -R 755 "$W"; chown -hR 4242:4242 "$W/disk"
CENTRE= CONTROL=${CONTROL-} timeout 85 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
