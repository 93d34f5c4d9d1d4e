#!/bin/bash
# A first stage writes a result and starts the next in the background. That waits until the first "treecache run" has returned, and calls "treecache run" itself.
# CONTROL=1: the next stage is started from outside the first.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/launch4.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
await() { until eval "$1"; do ((SECONDS < 120)) || { echo "gave up on: $1"; exit 2; }; sleep 0.1; done; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work data; echo old >data/f; cd work
echo 'until [ -e /shared/returned ]; do sleep .1; done; sleep 2; treecache run -q -- ls {treecache}/shared/fs/data >/shared/seen; echo $? >/shared/status' >stage2
echo 'ls $TREECACHE_PREFIX/shared/fs/data >/dev/null; echo done >../data/result' >stage1
next='nohup sh stage2 </dev/null >/shared/log 2>&1 &'; outside=
if [[ $CONTROL ]]; then outside=$next; else echo "treecache exec --dir \$TREECACHE_DIR -- $next sleep 1" >>stage1; fi
chown -R scientist: ..; sleep 1
on n1 as-user sh -c "cd /shared/fs/work; $outside treecache run -q -- sh stage1 && touch /shared/returned"
await '[ -s /shared/status ]'; cat /shared/log; grep -qx f /shared/seen || exit 2
grep -qx result /shared/seen && right "the second run saw the first one's result"
wrong "the second run joined the cache of a run that had ended, missed its result, and exits $(</shared/status)"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 1 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
