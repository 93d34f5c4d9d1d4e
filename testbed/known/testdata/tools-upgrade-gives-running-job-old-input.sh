#!/bin/bash
# 'An upgrade restarts nothing, and running jobs keep their caches.' All machines are upgraded together, as the manual says, under a job
# of two stages, each a 'treecache run' that reads /treecache. Each run now loses /treecache, the automatic cache takes it,
# and stage 2 reads the file as it was before stage 1 ended. The job exits 0.  CONTROL=1 installs the same build again.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk} && cp "${TREECACHE:-$BIN/treecache}" "$W/bin/treecache" || exit 2
echo data >"$W/disk/data"; chmod 666 "$W/disk/data"
if [[ ${CONTROL-} ]]; then cp "$W"/bin/{treecache,next}; else # the same source, as packaging/build makes the next release
	CGO_ENABLED=0 go build -ldflags "-X main.version=next" -o "$W/bin/next" ./cmd/treecache || exit 2
fi
cat >"$W/bin/drive" <<'END'
#!/bin/bash
bindfs /shared/disk /shared/fs || exit 2
rm bin/treecache # users have the centre's
cat >job <<'JOB'
#!/bin/bash -e
touch begun; until [ -e upgraded ]; do sleep .1; done
treecache run -- srun cat /treecache/shared/fs/data
echo next >fs/data; sleep 1.5
treecache run -- srun cat /treecache/shared/fs/data >stage2
JOB
as-user sbatch --quiet --wait -N2 -o out job &
for _ in {1..300}; do [ -e begun ] && break; sleep .1; done; [ -e begun ] || exit 2
for machine in "on n1" "on n2" env; do $machine mount --bind /shared/bin/next /usr/bin/treecache || exit 2; done
touch upgraded; wait $!; status=$?; cat out; echo "status $status; stage 2 read:" $(cat stage2)
[[ $status == 0 && $(grep -cx next stage2) == 2 ]] || exit 10
END
chmod 755 "$W"/bin/*
CENTRE=treecache CONTROL=${CONTROL-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) echo right ;; 10) echo "BUG: after an upgrade, stage 2 read old input and the job exited 0"; exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
