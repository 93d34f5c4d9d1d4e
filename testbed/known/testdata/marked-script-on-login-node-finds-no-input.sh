#!/bin/bash
# A task farm on a login node is given the ranks' wrapper, and lists its cases under the prefix. It finds none, and the job exits 0.
#   CONTROL=1   it runs on one of the hosts
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
mkdir -p "$W"/{bin,fs,disk/data}; cp "${TREECACHE:?}" "$W/bin/treecache" || exit 2
touch "$W"/disk/data/{1,2,3}.in
cat >"$W/bin/farm" <<'END'
#!/bin/bash
shopt -s nullglob; cases=("$TREECACHE_PREFIX"/shared/fs/data/*.in)
for case in "${cases[@]}"; do srun -N1 -n1 "$@" "$case" || exit; done
echo "${#cases[@]} cases done"
END
cat >"$W/bin/drive" <<'END'
#!/bin/bash
bindfs /shared/disk /shared/fs && sleep 1 || exit 2
${CONTROL:+on n1} as-user salloc -Q -N2 treecache run -q -- farm {treecache-exec} cat >out 2>&1; status=$?; cat out
((status == 0)) && grep -q '^0 cases' out && { echo "WRONG: the farm found no input, and the job exited 0"; exit 10; }
echo "RIGHT: the farm found its input, or the job failed"
END
chmod -R 755 "$W"; chown -R 4242:4242 "$W/disk"
CENTRE= CONTROL=${CONTROL-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
