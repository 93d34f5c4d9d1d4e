#!/bin/bash
# A job runs in a directory that holds 70,000 old output files, and writes one more there.
# The docs say that the working directory and each path in a flag are listed at launch, "so output there does no harm".
# Run as root from the checkout's top. Exit 1: the bug shows. 0: it does not. 2: set-up failed. CONTROL=1: 1,000 old files.
tc=${TREECACHE:-$BIN/treecache}; as=$PWD/scripts/as-user; names=70000; [ "$CONTROL" = 1 ] && names=1000
[ -x "$tc" ] && [ -x "$as" ] || exit 2
d=$(mktemp -d) || exit 2; trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir -m 777 "$d/project" "$d/tmp"; cp "$tc" "$d/treecache"; cd "$d/project" || exit 2
echo 'ANSWER = 42' >model.py
cat >train.py <<'P'
import os
open('result-%d.txt' % os.getpid(), 'w').write('started\n')
import model
print('answer', model.ANSWER)
P
/usr/bin/python3 -c "
for i in range($names): open('slurm-4711234_%d.out' % i, 'w').close()" || exit 2
sleep 1; echo "the working directory has $names old outputs, and an st_size of $(stat -c %s .)"
job() { timeout 60 "$as" env PATH=/usr/bin:/bin TMPDIR="$d/tmp" "$d/treecache" local --nodes 2 --quiet --no-remember "$@"; }
job -- true || exit 2
bad=0
out=$(job --software . --path . -- python3 train.py 2>&1); rc=$?
echo "$out" | cut -c1-260; echo "python: exit $rc, want 0 and 'answer 42' twice"
[ $rc = 0 ] && [ "$(grep -c '^answer 42' <<<"$out")" = 2 ] || bad=1
sleep 1
out=$(job --path . -- sh -c 'touch "new-$$"; ls "$TREECACHE_PREFIX$PWD/absent"; ls "$TREECACHE_PREFIX$PWD" | grep -c "^slurm-"' 2>&1)
echo "$out" | cut -c1-260; echo "want 'No such file' and $names, twice each"
[ "$(grep -c 'No such file' <<<"$out")" = 2 ] && [ "$(grep -c "^$names\$" <<<"$out")" = 2 ] || bad=1
exit $bad
