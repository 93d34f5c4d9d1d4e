#!/bin/bash
# A script ends with 2,000 of its 20,000 hosts down. The launcher's desk is the real one, on a simulated clock, and each shell to such a host takes its full 10 s.
# The bug shows if the end takes over 32 s. With 257 down it takes 15 s.
# Run from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
log=$(go test ./internal/control/desk -v -run '^TestSilentHostsThatNeverHadARankFailNoJobAndCostSeconds$') || { echo "$log"; exit 2; }
awk '/silent:2000}: / { parts = split($NF, time, "m"); took = time[parts] + 60 * (parts > 1 ? time[1] : 0); if (took > longest) longest = took }
END { if (!longest) exit 2; print "the end took " longest " s"; exit longest > 32 }' <<<"$log"
