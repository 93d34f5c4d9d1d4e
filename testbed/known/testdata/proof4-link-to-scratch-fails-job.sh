#!/bin/bash
# No flag, no fault. A venv's package has a symlink to a cache directory in a sticky scratch directory, which the job makes and then writes through.
# FORM=file: the target is a file of the user's own there, which the job appends to first. CONTROL=1: scratch is not sticky.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if it could not tell.
tc=$(realpath "${TREECACHE:-${BIN:?}/treecache}"); [ -n "$INSIDE" ] || INSIDE=1 exec unshare -m bash "$0"
d=$(mktemp -d /var/tmp/proof4.XXXXXX) || exit 2; trap 'cd /; umount -l "$d/fs"; rm -rf "$d"' EXIT
mkdir "$d"/{disk,fs,tmp,home}; bindfs "$d/disk" "$d/fs" && mkdir -p "$d"/fs/{work,site/scratch} && cd "$d/fs/work" || exit 2
export HOME=$d/home TREECACHE_TMP_DIR=$d/tmp PATH=/usr/bin:/bin PYTHONDONTWRITEBYTECODE=1 TARGET=$d/fs/site/scratch/mine
[ "$CONTROL" ] || chmod 1777 ../site/scratch
python3 -m venv --without-pip ../env || exit 2; pkg=$(echo ../env/lib/python3*/site-packages)/pkg; mkdir "$pkg"; echo >"$pkg/__init__.py"; ln -s "$TARGET" "$pkg/cache"
[ "$FORM" = file ] && echo old >"$TARGET"
cat >job.py <<'P'
import os, pkg
t, link = os.environ['TARGET'], os.path.join(os.path.dirname(pkg.__file__), 'cache')
if os.path.isfile(t): open(t, 'a').write('new\n'); print('RESULT', open(link).read().split())
else: os.makedirs(t); open(link + '/x', 'w').write('1'); print('RESULT', os.listdir(t))
P
sleep 1; out=$(timeout 60 "$tc" run -- ../env/bin/python job.py 2>&1); rc=$?; cut -c1-300 <<<"$out"; echo "status $rc"
grep -q 'treecache: cached' <<<"$out" || exit 2
[ $rc = 0 ] && grep -q ^RESULT <<<"$out" && exit 0
grep -qE 'after the job started|Read-only file system' <<<"$out" && exit 1; exit 2
