#!/bin/bash
# Under salloc, PATH starts with {treecache}/env/bin, and the line is the guide's `srun ./select_gpu {treecache-exec} app` behind `timeout`.
# FORM=ssh: `timeout 60 ssh n1 {treecache-exec} true`, where the wrapper does come first. CONTROL=1: the same line under sbatch.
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
mkdir -p work env/bin; printf '#!/bin/sh\necho env-tool\n' >env/bin/tool; printf '#!/bin/sh\nexec "$@"\n' >work/select_gpu
line='timeout 60 srun ./select_gpu {treecache-exec} tool'; [[ $FORM == ssh ]] && line='timeout 60 ssh n1 {treecache-exec} echo env-tool'
echo "PATH={treecache}/shared/fs/env/bin:\$PATH treecache run -q -- $line" >work/job
chmod 755 env/bin/tool work/select_gpu; chown -R scientist: .; cd work; sleep 1
if [[ $CONTROL ]]; then as-user sbatch -Q --wait -N2 -o /shared/out --wrap 'sh job'; else as-user salloc -Q -N2 sh job >/shared/out 2>&1; fi; status=$?
grep -v '^treecache:\|^  ' /shared/out
grep -q 'Too many levels' /shared/out && wrong "the launcher could not start (status $status)"
((status == 0)) && grep -q ^env-tool /shared/out && right "the job ran"
exit 2
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
