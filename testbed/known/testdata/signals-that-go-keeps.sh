#!/bin/bash
# A signal that the job's script ignores must stay ignored in the command, as it does with no cache.
tc=${TREECACHE:-$BIN/treecache}
trap '' USR1
ignored='grep SigIgn /proc/self/status'
want=$(sh -c "$ignored") && got=$("$tc" local --nodes 1 -q --no-remember -- sh -c "$ignored") || exit 2
echo "got $got, want $want"
[ "$got" = "$want" ]
