#!/bin/bash
# Prints how frozen jobs end under the watch: one that does load live code, and right ones beside plain use of their node.
# Run as root from the checkout's top, with treecache in $BIN.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir -p "$d"/{bin,fs,disk}; cp "$BIN/treecache" "$d/bin" || exit 2
install -d -o 4242 -g 4242 "$d"/disk/me{,/code}
cat >"$d/user" <<'END'
export HOME=/shared/fs/me; cd ~/code; /usr/bin/python3 -m venv --without-pip ~/env; PATH=~/env/bin:$PATH
echo 'word = "frozen"' >app.py
echo 'import sys; sys.path.insert(0, ""); import app; print(app.word)' >adds.py
echo 'import app, os, sys; print(app.word); os.system(sys.argv[1])' >train.py
git init -q; git add .; git -c user.name=a -c user.email=a@example.org commit -qm first
cat >~/job <<'JOB'
#!/bin/bash
try() { echo "$1: $(treecache run -q -- srun --overlap python "${@:2}" 2>/dev/null; echo "exit $?")" | paste -sd' '; }
try 'adds the working directory' adds.py
try 'alone' train.py true
try 'records git diff' train.py 'git diff >/dev/null'
(until [ -e started ]; do sleep 0.1; done; /usr/bin/python3 -c 'import app'; touch ended) &
try 'beside another Python' train.py 'touch started; until [ -e ended ]; do sleep 0.1; done'
JOB
treecache submit --software . -- sbatch -Q --hold -o ~/log ~/job 2>/dev/null
echo 'word = "edited"' >app.py; scontrol release "$(squeue -h -o %F)"
while [[ $(squeue -h) ]]; do sleep 0.2; done; cat ~/log
END
timeout 200 testbed/slurm/cluster 1 "$d" bash -c 'bindfs /shared/disk /shared/fs && as-user bash /shared/user' </dev/null
