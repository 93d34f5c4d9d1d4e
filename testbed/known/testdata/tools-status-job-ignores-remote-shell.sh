#!/bin/bash
# A centre's nodes are reached only by the remote-shell of its site.conf. 'status --job' should find the job from the login node.
# It always uses plain ssh, and fails.  CONTROL=1 lets plain ssh work too.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk} && cp "${TREECACHE:-$BIN/treecache}" "$W/bin/treecache" || exit 2
echo data >"$W/disk/data"
cat >"$W/bin/drive" <<'END'
#!/bin/bash
bindfs /shared/disk /shared/fs || exit 2
[[ $CONTROL ]] || { printf '#!/bin/sh\necho "Connection refused" >&2; exit 255\n' >bin/ssh; chmod 755 bin/ssh; }
as-user /usr/bin/ssh -T n1 true || exit 2
id=$(as-user sbatch --parsable -N2 -o out --wrap 'srun cat /treecache/shared/fs/data; sleep 60')
for _ in {1..300}; do grep -qsx data out && break; sleep .1; done; grep -qx data out || exit 2
as-user treecache status --job "$id" || exit 10
END
chmod 755 "$W"/bin/*
CENTRE=treecache CENTRE_SITE="remote-shell = /usr/bin/ssh -T" CONTROL=${CONTROL-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) echo right ;; 10) echo "BUG: status --job does not use the centre's remote-shell"; exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
