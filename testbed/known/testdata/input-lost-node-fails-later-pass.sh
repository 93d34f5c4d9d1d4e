#!/bin/sh
# In the simulation, ranks make three passes over input of twice the caches. The root node, or a replica, comes back
# empty in the second. No read should fail. Today reads of the second or third pass give EIO.
# CONTROL=1: no node is lost. Run it from the top of the checkout.
lost='(root|replica)'
[ -z "${CONTROL:-}" ] || lost=
cells=$(go test ./internal/cache/sim -count 1 -v -matrix 32 -run "TheMatrix/^{(shuffled_5000000|shuffled_1500000|shards_131072)_read_200_$lost}" | grep '^{') || exit 2
echo "$cells"
failed=$(echo "$cells" | grep -c 'errors in pass')
echo "$failed of $(echo "$cells" | wc -l) cells have failed reads"
[ "$failed" -eq 0 ]
