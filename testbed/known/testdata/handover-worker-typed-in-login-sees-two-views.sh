#!/bin/bash
# A worker is typed into an `ssh` login after `treecache start`, and is still running at `treecache stop`. It has its path in its code
# and no open file. It is taken for someone who watches the job, and reads two views.
#   CONTROL=1   ssh -T
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/site.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir "$W"/{bin,fs,disk} && chmod 777 "$W/disk" && cp "${BIN:?}/treecache" "$W/bin/treecache" || exit 2
echo old >"$W/disk/f"; chmod 666 "$W/disk/f"
cat >"$W/worker.py" <<'E'
import os, time
def read():
    with open("/treecache/shared/fs/f") as f: return f.read().strip()
first = read()
open("has-read", "w").close()
while not os.path.exists("stopped"): time.sleep(0.1)
print("worker read", first, read())
E
cat >"$W/job" <<'E'
#!/bin/bash -e
eval "$(treecache start -q)"
touch started
until [ -e has-read ]; do sleep 0.1; done
echo new >fs/f
treecache stop
touch stopped; until [ -e left ]; do sleep 0.1; done
E
cat >"$W/bin/drive" <<'E'
#!/bin/bash
bindfs /shared/disk /shared/fs && sleep 1 && as-user sbatch -N2 -o out job || exit 2
until [[ -e started ]]; do ((SECONDS < 40)) || exit 2; sleep 0.1; done
echo 'python3 worker.py; exit' | as-user timeout 30 ssh "$([[ ${CONTROL-} ]] && echo -T || echo -tt)" n2 >typed
touch left
while [[ $(squeue -h) ]]; do ((SECONDS < 75)) || exit 2; sleep 0.3; done
cat out typed
grep -q 'worker read old new' typed && exit 10
grep -q 'worker read old old' typed || exit 2
E
chmod 755 "$W"/bin/*
CENTRE=treecache timeout 88 testbed/slurm/cluster 2 "$W" drive
case $? in
0) echo "RIGHT: the worker kept its view" ;;
10) echo "WRONG: one running worker read both versions, and the job completed"; exit 1 ;;
*) echo "the set-up failed"; exit 2 ;;
esac
