#!/bin/bash
# --exclude does nothing for a directory beside the code that --path also holds.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/exclude.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk/{project/{src,results},scratch}} && cp "${TREECACHE:?}" "$W/bin/treecache" || exit 2
ln -s project "$W/disk/shortcut"; ln -s /shared/fs/scratch "$W/disk/project/src/results"
cat >"$W/disk/project/src/train.py" <<'E'
import sys, uuid
from pathlib import Path
results, name = Path(__file__).parent / sys.argv[1], str(uuid.uuid4())
list(results.iterdir())  # is there a checkpoint to resume from?
Path(sys.argv[1], name).touch()
print("found" if (results / name).exists() else "missing")
try:
    (results / "model").touch()
    print("written")
except OSError as e:
    print(e.strerror)
E
cat >"$W/bin/job" <<'E'
#!/bin/bash
status=0
try() {
	cd "/shared/fs/$1" && [[ $(srun -N1 -n1 python3 train.py $2 | xargs) == "found written" ]] && sleep 2 || exit 2
	got=$(treecache run --path .. --software . --exclude $2 -- srun -N1 -n1 python3 train.py $2 2>/dev/null); code=$?
	echo "from $1, --exclude $2:" $got "(exit status $code)"
	[[ $(echo $got) == "found written" || $code != 0 && -z $got ]] || status=10 # to refuse the flag would do
}
try project/src results
[[ $1 ]] || { try project/src ../results; try shortcut/src results; }
exit $status
E
chmod 755 "$W"/bin/*; chown -hR 4242:4242 "$W/disk"
CENTRE= timeout 200 testbed/slurm/cluster 2 "$W" sh -c "bindfs /shared/disk /shared/fs && as-user sbatch -Q --wait -N2 -o out bin/job '${CONTROL-}'"
status=$?; cat "$W/out"
case $status in
0) echo "RIGHT: the excluded directory is the real one" ;;
10) echo "WRONG: --exclude was ignored"; exit 1 ;;
*) echo "the set-up failed"; exit 2 ;;
esac
