#!/bin/bash
# A batch job of one node mounts its data by FUSE, and reads it under `treecache run` with no srun. The centre gives each step a mount namespace.
#   CONTROL=1   steps share a namespace
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/site.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir "$W"/{bin,fs,disk} && cp "${TREECACHE:?}" "$W/bin/treecache" || exit 2
echo hello >"$W/disk/1.in"; chown -R 4242:4242 "$W"/{fs,disk}
cat >"$W/bin/drive" <<'END'
#!/bin/bash
sleep 2
as-user sbatch -Q --wait -o out --wrap 'bindfs --no-allow-other disk fs && echo mounted && treecache run -q -- cat {treecache}/shared/fs/1.in; fusermount3 -uz fs'
cat out; grep -q mounted out || exit 2
grep -q hello out || exit 10
END
chmod 755 "$W"/bin/*
CENTRE=$([[ ${CONTROL-} ]] || echo private-tmp) timeout 100 testbed/slurm/cluster 1 "$W" drive
case $? in
0) echo "RIGHT: the job read its own mount" ;;
10) echo "WRONG: the cache cannot see the script's mount"; exit 1 ;;
*) echo "the set-up failed"; exit 2 ;;
esac
