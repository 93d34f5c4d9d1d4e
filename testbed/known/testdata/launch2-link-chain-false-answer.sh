#!/bin/bash
# Input is reached through symlinks that storage resolves. FORM=top: the target climbs past / after another name.
# FORM=local (default): a link to a directory above storage's mount is followed by one to the node's own disk. CONTROL=1: the link names its file directly.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/launch2.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work; cd work
mkdir -p in/sub; echo 7 >real; on n2 sh -c 'echo 7 >/tmp/staged'
if [[ ${FORM:-local} == top ]]; then to=sub/../../../../../..$PWD/real; [[ $CONTROL ]] && to=$PWD/real
else ln -s / in/machine; to=machine/tmp/staged; [[ $CONTROL ]] && to=/tmp/staged; fi
ln -s $to in/value; printf '#!/bin/bash\nv=0; [[ -f $1/value ]] && v=$(<$1/value); echo "value $v"\n' >show; chmod 755 show
chown -hR scientist: .; sleep 1
job() { as-user sbatch -Q --wait -N2 --exclusive -o /shared/out --wrap "$1 srun -N1 -n1 -w n2 ./show $2$PWD/in"; echo "exit $?, $(grep ^value /shared/out)"; cat /shared/out >&2; }
[[ $(job "" "") == "exit 0, value 7" ]] || exit 2
got=$(job "treecache run -q --" "{treecache}")
[[ $got == "exit 0, value 0" ]] && wrong "$got; with no cache, value 7"
right "$got"
END
chmod -R 755 "$W/bin" "$W/disk"
chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
