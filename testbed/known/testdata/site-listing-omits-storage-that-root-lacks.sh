#!/bin/bash
# A job's first node has no /data at all, and its second has storage there. On the second, a listing of /treecache should name it, or fail.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/top.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir "$W"/{bin,disk} && touch "$W/disk/input" && cp "${TREECACHE:?}" "$W/bin/treecache" || exit 2
cat >"$W/own-top" <<'END'
mount --make-private /; mount --make-private /tmp; mount --mkdir -t tmpfs -o mode=755 --make-unbindable none /tmp/top
for d in /*; do if [ -L $d ] || [ $d = /etc ]; then cp -a $d /tmp/top; else mount --mkdir --rbind $d /tmp/top$d; fi; done
cd /tmp/top; mkdir old; pivot_root . old; mount --make-rprivate /old; umount --lazy /old; mount --make-shared /
END
cat >"$W/drive" <<'END'
mkdir /data && on n2 bindfs /shared/disk /data || exit 2
as-user sbatch -Q --wait -N2 -o out --wrap 'sleep 1; ssh n2 "test -e /data/input && ! ls /treecache | grep -qx data && echo missing"; true' || exit 0
! grep -q missing out || exit 10
END
CENTRE=treecache CENTRE_PREPARE='on n1 sh -e own-top' timeout 100 testbed/slurm/cluster 2 "$W" sh drive
case $? in
0) echo RIGHT ;;
10) echo "WRONG: a node that has /data lists none in /treecache, and the job exited 0"; exit 1 ;;
*) echo "the set-up failed"; exit 2 ;;
esac
