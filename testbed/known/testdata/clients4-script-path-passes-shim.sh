#!/bin/bash
# run --in-place DATA -- ./job.sh, where job.sh begins "#!/bin/bash -l" and calls srun by its bare name. DATA/f changes after the start.
# FORM=prepend: a plain script that puts the scheduler's directory first on PATH, as "module load slurm" does. CONTROL=1: a plain script.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/clients4.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work data; echo old >data/f; cd work
first='#!/bin/bash -l' load=
[[ $FORM$CONTROL ]] && first='#!/bin/bash'
[[ $FORM && ! $CONTROL ]] && load='export PATH=/usr/bin:$PATH'
cat >job.sh <<J
$first
$load
echo "script reads \$(cat /shared/fs/data/f)"
touch /shared/started; until [ -e /shared/changed ]; do sleep .1; done
srun sh -c 'echo "rank reads \$(cat /shared/fs/data/f)"; touch /shared/fs/data/written 2>/dev/null; true'
J
chmod 755 job.sh; chown -R scientist: ..; sleep 1
(until [ -e /shared/started ]; do sleep .1; done; echo new >../data/f; touch /shared/changed) &
as-user sbatch -Q --wait -N2 --exclusive -o /shared/out --wrap 'treecache run --in-place /shared/fs/data -- ./job.sh'; rc=$?
cat /shared/out; grep -q 'script reads old' /shared/out || exit 2
((rc == 0)) && grep -q 'rank reads new' /shared/out && wrong "the script read the snapshot, its ranks read new bytes (and wrote: $(ls ../data | xargs)), and the job exits 0"
right "exit $rc, and no rank read new bytes in a job that passed"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
