#!/bin/bash
# The project's own test of a crowd on overloaded storage, while 100 busy loops share its four cores. No call may take 30 s.
# CONTROL=1: no busy loops. Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if it could not tell.
d=$(mktemp -d) && chmod 755 "$d" || exit 2
loops=(); trap 'kill "${loops[@]}" 2>/dev/null; rm -rf "$d"' EXIT
go test -c -o "$d/e2e.test" ./e2e && cd e2e || exit 2
cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[-4:], sep=",")')
[ -n "$CONTROL" ] || for _ in $(seq 100); do
	taskset -c "$cores" timeout 100 sh -c 'sleep 20; while :; do :; done' & loops+=($!)
done
taskset -c "$cores" "$d/e2e.test" -test.v -test.run NoCallOfACrowd >"$d/log" 2>&1; status=$?
grep 'the slowest call took' "$d/log" || exit 2
[ $status = 0 ] && exit 0
grep -q 'is not less than "30"' "$d/log" && exit 1
exit 2
