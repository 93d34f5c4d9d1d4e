#!/bin/bash
# With a tree in place, a rank writes the path of srun into a job that it submits, as workflow tools do. FORM=sibling: it runs the squeue that lies beside srun.
# CONTROL=1: nothing is in place.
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
cat >driver <<'J'
[ "$1" ] && { "$(dirname "$(command -v srun)")/squeue" >/dev/null && echo worked; exit; } >/shared/later 2>&1
printf '#!/bin/sh\n%s echo worked\n' "$(command -v srun)" >/shared/next; sbatch -Q -o /shared/later /shared/next
J
flag='--in-place /shared/fs/data'; [[ $CONTROL ]] && flag=
chown -R scientist: ..; sleep 1
as-user sbatch -Q --wait -N1 --exclusive -o /shared/out --wrap "treecache run -q $flag -- srun -n1 sh driver $FORM"
await '[ -s /shared/later ]'; cat /shared/later
grep -qx worked /shared/later && right "it ran"
grep -q /shims/ /shared/later || exit 2
wrong "the path that the rank found for srun is of no use"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 1 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
