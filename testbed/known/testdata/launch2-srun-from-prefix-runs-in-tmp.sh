#!/bin/bash
# A step works in the input's directory under the prefix, and counts its files.
# FORM=bare (default): after start, 'cd $TREECACHE_PREFIX/data; srun count'. FORM=multi: 'run -- srun --chdir {treecache}/data --multi-prog'.
# FORM=mark: 'run -- srun --chdir {treecache}/data wrapper {treecache-exec} program', whose wrapper lists the input.
# CONTROL=1: the step is a plain 'treecache run -- srun'.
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
mkdir data; for i in 1 2 3; do echo $i >data/$i.in; done
printf '#!/bin/bash\nshopt -s nullglob; set -- *.in; echo "count $#"\n' >count; echo "* $PWD/count" >multi.conf
printf '#!/bin/bash\nshopt -s nullglob; exec "$@" *.in\n' >each; printf '#!/bin/bash\necho "count $#"\n' >tally; chmod 755 count each tally
form=${FORM:-bare}; [[ $CONTROL ]] && form=control
cat >job.sh <<'JOB'
#!/bin/bash -e
w=$PWD
case $1 in
bare) eval "$(treecache start -q)"; (cd $TREECACHE_PREFIX$w/data; srun $w/count); treecache stop ;;
multi) treecache run -q -- srun -n2 --chdir {treecache}$w/data --multi-prog $w/multi.conf ;;
mark) treecache run -q -- srun --chdir {treecache}$w/data $w/each {treecache-exec} $w/tally ;;
control) treecache run -q -- srun --chdir {treecache}$w/data $w/each $w/tally ;;
esac
JOB
chown -R scientist: .; sleep 1
as-user sbatch -Q --wait -N2 --exclusive -o /shared/out job.sh $form; status=$?; cat /shared/out
((status)) && right "the job failed"
[[ $(grep -cx 'count 3' /shared/out) == 2 ]] && right "both ranks saw the input"
grep -qx 'count 0' /shared/out || exit 2
wrong "the ranks ran in /tmp, found no input, and the job exits 0"
END
chmod -R 755 "$W/bin" "$W/disk"
chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
