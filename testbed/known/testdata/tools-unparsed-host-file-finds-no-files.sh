#!/bin/bash
# Under Grid Engine, LSF and the like, a job of several nodes without --hosts should be refused. If treecache cannot parse the
# scheduler's host file, here for a node named by rack and row as r1-r2, it takes the job for one of one host. Ranks on the
# other host find no input, and the job exits 0.  CONTROL=1 calls that node r1-c2.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk} && cp "${TREECACHE:-$BIN/treecache}" "$W/bin/treecache" || exit 2
echo data >"$W/disk/data"
cat >"$W/bin/drive" <<'END'
#!/bin/bash
bindfs /shared/disk /shared/fs || exit 2
name=r1-r2; [[ $CONTROL ]] && name=r1-c2
echo "10.1.0.2 $name" >>/etc/hosts; printf '%s\n' n1 $name >hosts
printf '#!/bin/sh\nfor host in n1 n2; do ssh -n "$host" "$@" || exit; done\n' >bin/blaunch
printf '#!/bin/bash\nshopt -s nullglob; all=("$1"/*); cat /dev/null "${all[@]}"; echo "$(hostname) did ${#all[@]} cases"\n' >bin/rank; chmod 755 bin/*
on n1 as-user LSB_DJOB_HOSTFILE=/shared/hosts treecache run --path fs -- blaunch /shared/bin/rank {treecache}/shared/fs >out 2>&1
status=$?; cat out
((status == 0)) && grep -q 'did 0 cases' out && exit 10
exit 0
END
chmod 755 "$W"/bin/*
CENTRE= CONTROL=${CONTROL-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) echo right ;; 10) echo "BUG: a rank found no input, and the job exited 0"; exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
