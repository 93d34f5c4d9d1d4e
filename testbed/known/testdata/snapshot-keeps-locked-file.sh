#!/bin/sh
# A writer holds an exclusive lock on an unfinished file, as HDF5's does, while a snapshot is saved.
# A reader on storage is refused its shared lock. One that uses the snapshot gets it, and reads the unfinished file.
#   CONTROL=1   the job reads live storage
# Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d); trap 'rm -rf "$d"' EXIT; cd "$d" || exit 2
mkdir data; echo unfinished >data/file; exec 9<data/file; flock 9 || exit 2; sleep 1
"$TREECACHE" snapshot save data --out data.snap >/dev/null 2>&1 || exit 2
source=--snapshot=data.snap; [ -z "${CONTROL:-}" ] || source=--path=data
got=$("$TREECACHE" local -q --nodes 1 --no-remember "$source" -- sh -c 'flock -sn "$0" cat "$0" || echo refused' "{treecache}$d/data/file")
case $got in
unfinished) echo "WRONG: the reader got its lock, and the unfinished file"; exit 1 ;;
refused) echo "RIGHT: the reader was refused" ;;
*) exit 2 ;;
esac
