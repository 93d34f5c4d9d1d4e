#!/bin/sh
# A path has more ".." than its directory is deep. It must lead where it does on storage, or the job must fail.
d=$(mktemp -d); trap 'rm -rf "$d"' EXIT; echo data >"$d/f"; sleep 1
got=$("$TREECACHE" local -q --nodes 1 -- sh -c "cat {treecache}/../..$d/f; true" 2>&1) || exit 0
echo "$got"; [ "$got" = data ]
