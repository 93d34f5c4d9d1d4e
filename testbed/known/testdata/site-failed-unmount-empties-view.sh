#!/bin/bash
# Root's unmount of busy storage is refused, but has taken the view's copy, and /treecache/projects stays an empty directory.
# CONTROL=1 leaves the unmount out.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
mkdir /projects disk; echo data >disk/x; bindfs /shared/disk /projects || exit 2
sleep 2; kill $(</run/cluster/login.view.pid); sleep 2; (cd /; exec treecache site view) & # storage is mounted before the service, as at boot
sleep 2; as-user cat /treecache/projects/x || exit 2
exec 5</projects/x
[ -n "$CONTROL" ] || umount --all-targets /projects
sleep 4; as-user cat /projects/x || exit 2
findmnt -R /treecache -o TARGET,FSTYPE
as-user cat /treecache/projects/x || exit 10
MAIN
CENTRE_SITE='mount = /projects' CENTRE=treecache timeout 85 testbed/slurm/cluster 2 "$d" bash main.sh 2>&1
case $? in 0) echo right ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
