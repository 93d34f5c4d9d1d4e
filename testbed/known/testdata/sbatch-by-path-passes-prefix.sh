#!/bin/bash
# INPUT={treecache}/in. A rank of `run -- srun` submits, by /usr/bin/sbatch, a job that counts $INPUT's files, with no cache of its own.
# CONTROL=1: it calls sbatch by its bare name. FORM=software: with --software.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/launch3.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work in sw; touch in/{1,2,3}; cd work
printf '#!/bin/sh\necho found $(ls $INPUT | wc -l) in $INPUT\n' >count
sbatch=/usr/bin/sbatch; [[ $CONTROL ]] && sbatch=sbatch
printf '#!/bin/sh\n%s -Q -N2 --exclusive -o /shared/later count\n' $sbatch >submit
chmod 755 count submit; chown -R scientist: ..; sleep 1
as-user sbatch -Q --wait -N2 --exclusive -o /shared/out --wrap "INPUT={treecache}/shared/fs/in treecache run -q --path /shared/fs/in ${FORM:+--software .} -- srun -N1 -n1 ./submit" || exit 2
until grep -qs '^found' /shared/later; do ((SECONDS < 90)) || exit 2; sleep .2; done; cat /shared/later
grep -q 'found 3' /shared/later && right "the later job has real paths"
wrong "the later job is told that its input does not exist, and both exit 0"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
