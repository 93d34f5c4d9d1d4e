#!/bin/bash
# 'mpirun run.sh' finds the script in the working directory, and gives it an absolute $0, by which it finds its settings.
# CONTROL=1: the line names the script by its absolute path.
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
mkdir out; echo steps=1000 >settings.sh
printf '#!/bin/bash\nsteps=10; cd out; . "$(dirname "$0")/settings.sh"; echo "steps $steps"\n' >run.sh
chmod 755 run.sh; chown -R scientist: .; sleep 1
job() { as-user sbatch -Q --wait -N2 --exclusive -o /shared/out --wrap "$* mpirun -n 1 ${CONTROL:+$PWD/}run.sh"; echo "exit $?, $(grep ^steps /shared/out)"; cat /shared/out >&2; }
[[ $(job) == "exit 0, steps 1000" ]] || exit 2
got=$(job treecache run -q --)
[[ $got == "exit 0, steps 1000" ]] && right "$got"
wrong "$got; with no cache, steps 1000"
END
chmod -R 755 "$W/bin" "$W/disk"
chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
