#!/bin/sh
# rank.sh OUT SITE ENV WORK...: runs this rank's script from work/, in a scratch
# directory, and leaves what it prints in OUT. The scripts find the trees by $SITE
# and $ENV, which have the prefix in front if BY_PREFIX is set.
set -eu
out=$1
export SITE="${BY_PREFIX:+$TREECACHE_PREFIX}$2" ENV="${BY_PREFIX:+$TREECACHE_PREFIX}$3"
shift $((3 + TREECACHE_RANK))
work=$1

# Plain disk is writable, and must stay as the snapshots saw it.
export PYTHONDONTWRITEBYTECODE=1 PYTHONHASHSEED=0 OMP_NUM_THREADS=1 LC_ALL=C.UTF-8
export HOME="$out/scratch-$work" PATH=/usr/bin:/bin
mkdir "$HOME"
cd "$HOME"
stat --file-system --format=%T "$SITE/." "$ENV/." >"$out/$work.filesystems"
case $work in
*.py) exec "$ENV/bin/python" "$SITE/work/$work" ;;
*.R) exec "$ENV/bin/Rscript" "$SITE/work/$work" ;;
*) exec sh -eu "$SITE/work/$work" ;;
esac >"$out/$work"
