#!/bin/bash
# Under a scheduler that names no host file, ranks on other hosts find no input, and the job exits 0.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
mkdir "$W/disk/data"; for i in 1 2 3; do echo "case $i" >"$W/disk/data/$i.in"; done
cat >"$W/bin/site-launch" <<'END'
#!/bin/sh
for host in $(cat /shared/hosts); do ssh -n "$host" "$@" || exit; done
END
cat >"$W/bin/rank" <<'END'
#!/bin/bash
shopt -s nullglob; cases=("$1"/*.in); cat /dev/null "${cases[@]}" >/dev/null; echo "$(hostname) did ${#cases[@]} cases"
END
cat >"$W/bin/drive" <<'END'
#!/bin/bash
bindfs /shared/disk /shared/fs && sleep 1 || exit 2
printf 'n1\nn2\n' >hosts; variable=CCS_MACHINES; [[ $CONTROL ]] && variable=PE_HOSTFILE
on n1 as-user $variable=/shared/hosts treecache run --path fs/data -- site-launch /shared/bin/rank {treecache}/shared/fs/data >out 2>&1
status=$?; cat out; echo "run exited $status"
((status == 0)) && grep -q 'did 0 cases' out && { echo "WRONG: a rank found no input, and the job exited 0"; exit 10; }
echo "RIGHT: all ranks found their input, or the job failed"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -R 4242:4242 "$W/disk"
CENTRE= CONTROL=${CONTROL-} timeout 220 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
