#!/bin/bash
# The manual says to run doctor after a change of site.conf, 'because a bad value makes every launch fail'. Doctor passes
# 'packs-dir = $TMPDIR' and 'interface = eth0, fast0', and each gets every job that uses /treecache cancelled.  CONTROL=1 uses good values.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk} && cp "${TREECACHE:-$BIN/treecache}" "$W/bin/treecache" || exit 2
echo data >"$W/disk/data"
cat >"$W/bin/drive" <<'END'
#!/bin/bash
bindfs /shared/disk /shared/fs || exit 2
cp /etc/treecache/site.conf base; result=0
lines=('packs-dir = $TMPDIR' 'interface = eth0, fast0'); [[ $CONTROL ]] && lines=('packs-dir = /tmp' 'interface = eth0')
for line in "${lines[@]}"; do
	{ cat base; echo "$line"; } >/etc/treecache/site.conf
	{ as-user treecache doctor; as-user srun --exclusive treecache doctor; } | grep FAILED && continue
	[[ $(as-user srun -N2 cat /treecache/shared/fs/data | grep -cx data) == 2 ]] || { echo "passed by doctor: $line"; result=10; }
done
exit $result
END
chmod 755 "$W"/bin/*
CENTRE=treecache CONTROL=${CONTROL-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) echo right ;; 10) echo "BUG: doctor passes a value that cancels every job"; exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
