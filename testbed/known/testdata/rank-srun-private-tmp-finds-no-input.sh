#!/bin/bash
# At a centre with spank-private-tmp or auto_tmpdir, each step has its own mount namespace. A wrapped rank starts workers by a plain srun,
# and gives them a path under the prefix. They find no input, and the job exits 0.
#   FORM=path   the rank calls /usr/bin/srun
#   CONTROL=1   the rank writes `treecache run -- srun`
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/ptmp.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk/data} && cp "${TREECACHE:?}" "$W/bin/treecache" || exit 2
for i in 1 2 3; do echo $i >"$W/disk/data/$i.txt"; done
echo 'import glob, sys; print("sum", sum(int(open(f).read()) for f in glob.glob(sys.argv[1] + "/*.txt")))' >"$W/sum.py"
cat >"$W/bin/driver" <<'E'
#!/bin/bash -e
python3 sum.py "$1" >rank
${CONTROL:+treecache run --} ${FORM:+/usr/bin/}srun --overlap -N1 -n1 -w n2 python3 sum.py "$1" >worker
E
cat >"$W/bin/drive" <<'E'
#!/bin/bash
bindfs /shared/disk /shared/fs && sleep 2 || exit 2
as-user CONTROL=$CONTROL FORM=$FORM sbatch -Q --wait -N2 -o out --wrap 'treecache run -q -- srun --overlap -N1 -n1 -w n1 driver {treecache}/shared/fs/data'
status=$?; cat out; echo "the rank: $(<rank); its worker: $(<worker); exit status $status"
[[ $(<rank) == "sum 6" ]] || exit 2
((status != 0)) || cmp -s rank worker || exit 10
E
chmod 755 "$W"/bin/*; chown -hR 4242:4242 "$W/disk"
CENTRE=private-tmp CONTROL=${CONTROL-} FORM=${FORM-} timeout 200 testbed/slurm/cluster 2 "$W" drive
case $? in
0) echo "RIGHT: the worker found its input, or the job failed" ;;
10) echo "WRONG: the worker found no input, and the job exited 0"; exit 1 ;;
*) echo "the set-up failed"; exit 2 ;;
esac
