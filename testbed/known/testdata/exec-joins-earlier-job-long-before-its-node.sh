#!/bin/bash
# `exec` waits for its node, and refuses a node of another job. A launcher of one's own starts nodes by ssh, which write to a file and
# outlive the first job. The input is rewritten. The second job's ranks come 6 s before its nodes, read the old input, and exit 0.
#   CONTROL=1   the ranks come after the nodes
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/launch" <<'END'
#!/bin/bash
treecache plan --hosts hosts --path data --out job || exit
for h in n1 n2; do ssh $h 'sleep 6; /shared/bin/treecache node --job - --dir /tmp/myjob >>/tmp/node.log 2>&1' <job >&2 & done
sleep "$1"
ssh -n n2 /shared/bin/treecache exec --dir /tmp/myjob -- cat '{treecache}/shared/fs/data/input' || exit
kill %1 %2; exit 0
END
cat >"$W/bin/drive" <<'END'
#!/bin/bash
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
printf 'n1\nn2\n' >hosts; mkdir data; echo monday >data/input; sleep 1
[[ $(as-user launch 9 2>log1) == monday ]] || { cat log1; exit 2; }
sleep 5; echo tuesday >data/input; sleep 1
got=$(as-user launch $((CONTROL ? 9 : 0)) 2>log2); echo "the second job exited $?, and read: $got"; cat log2
[[ $got == monday ]] && { echo "WRONG: its rank was served by the first job's node"; exit 10; }
echo "RIGHT: it read no old input"
END
chmod -R 755 "$W/bin"; chown -R 4242:4242 "$W/disk"
CENTRE= CONTROL=${CONTROL-} timeout 220 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
