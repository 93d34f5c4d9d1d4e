#!/bin/bash
# A file that is open under /treecache/projects should keep /projects from being unmounted.
# CONTROL=1 opens it by its ordinary path.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:?}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
mount --mkdir -t tmpfs none /projects && touch /projects/x || exit 2
sleep 2; kill $(</run/cluster/login.view.pid); sleep 2; umount --lazy /treecache; treecache site view --once || exit 2 # storage comes first, as at boot
[ -n "$CONTROL" ] || prefix=/treecache
exec 5<$prefix/projects/x || exit 2
! umount /projects || exit 10
MAIN
CENTRE_SITE='mount = /projects' CENTRE=treecache timeout 85 testbed/slurm/cluster 1 "$d" bash main.sh 2>&1
case $? in 0) echo right ;; 10) echo "WRONG: storage was unmounted while in use"; exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
