#!/bin/bash
# With no flag, the command (a venv's Python) starts a helper in the background and ends. The job script then waits for the helper.
# That is FORM=python, and is right. By default, a shell's background child counts files under $TREECACHE_PREFIX, which it has only as a variable.
# CONTROL=1: the command waits for its child.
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
mkdir work in; touch in/{1,2,3}; python3 -m venv --without-pip venv || exit 2
echo 'answer = 3' >"$(echo venv/lib/python3*/site-packages)/late.py"; cd work
cat >main.py <<'P'
import subprocess, sys, time
if sys.argv[1] == "helper":
    time.sleep(5)
    try:
        import late
        print("found", late.answer)
    except ImportError as e:
        print("found 0:", e)
else:
    p = subprocess.Popen([sys.executable, __file__, "helper"], stdout=open("/shared/helper", "w"))
    time.sleep(1)
    if sys.argv[1] == "wait":
        p.wait()
P
then=true; [[ $CONTROL ]] && then=wait
line="/shared/fs/venv/bin/python main.py $then"
[[ $FORM != python ]] && line="sh -c '(sleep 5; echo found \$(ls \$TREECACHE_PREFIX/shared/fs/in | wc -l)) >/shared/helper & $then'"
printf '#!/bin/bash -e\ntreecache run -q -- %s\nfor i in $(seq 100); do grep -qs found /shared/helper && break; sleep .1; done\n' "$line" >job
chown -R scientist: ..; sleep 1
as-user sbatch -Q --wait -N1 --exclusive -o /shared/out job; rc=$?
cat /shared/out /shared/helper
grep -q 'found 3' /shared/helper && right "the child kept its cache"
((rc != 0)) && exit 2
wrong "the cache was removed under the rank's child, which took its files for missing or died; exit 0"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 1 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
