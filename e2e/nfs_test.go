package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSnapshotRuleAndMemoryOnRealNFS(t *testing.T) {
	r := inGuest(t, `
launch() { on n1 as-user env TREECACHE_MEMORY=/tmp/memory treecache local -q --nodes 1 --cache-size 64M "$@"; }
mkdir -m 777 /export/mapped /export/lazy /shared/flags

# A file is rewritten through a mapping, on the root's machine and on another, between two reads.
cat >/export/writer.py <<'END'
import mmap, os, sys, time
name, flag = sys.argv[1:]
pages = mmap.mmap(os.open(name, os.O_RDWR), 0)
pages[:] = b'o' * len(pages)
open(flag + '.dirty', 'w').close()
while not os.path.exists(flag + '.read'): time.sleep(0.1)
pages[:] = b'n' * len(pages)
pages.flush()
open(flag + '.rewritten', 'w').close()
END
cat >/export/rank.sh <<'END'
first=$(head -c 1 "$TREECACHE_PREFIX$1") || first=o
touch "$2.read"
until [ -e "$2.rewritten" ]; do sleep 0.1; done
last=$(dd status=none if="$TREECACHE_PREFIX$1" bs=1 count=1 skip=15M) || last=o
echo "mapped: $first$last"
END
for writer in n1 n2; do
	head -c 16M /dev/zero | tr '\0' o >/export/mapped/$writer
	chmod 666 /export/mapped/$writer
	set -- /nfs4/mapped/$writer /shared/flags/$writer
	on $writer python3 /nfs4/writer.py "$@" &
	await test -e "$2.dirty"
	launch -- env TREECACHE_PLAIN_ERRORS=1 sh /nfs4/rank.sh "$@"
	wait
done

touch /export/lazy/old
launch --path /auto/lazy -- sh -c 'touch /nfs3/lazy/new; echo pinned: $(ls $TREECACHE_PREFIX/auto/lazy)'

mkdir -p /export/env/pkg
for i in $(seq 200); do echo old >/export/env/pkg/$i; done
edit() { touch -r "$1" /tmp/was; echo new >"$1"; touch -r /tmp/was "$1"; }
load() { echo -n "$1: "; launch --software /nfs4/env -- sh -c 'cat $TREECACHE_PREFIX/nfs4/env/pkg/* | grep -c new'; }
edit /export/env/pkg/1
sleep 40 # a file that has just changed is not remembered
load first
edit /export/env/pkg/99
load "warm client"
edit /export/env/pkg/150
echo 3 >/proc/sys/vm/drop_caches
before=$(rpcs n1)
load "cold client"
calls=$(($(rpcs n1) - before))
((calls < 150)) || echo "$calls calls for 200 files"
`+changesOnNFS)
	first, second, _ := strings.Cut(r.stdout, "changes:")
	assert.Equal(t, "mapped: oo\nmapped: oo\npinned: old\nfirst: 1\nwarm client: 2\ncold client: 3\n", first)

	const stale = "Stale file handle"
	for _, v := range []string{"3", "4"} {
		for file, allowed := range map[string]string{
			"steady/same": "old", "steady/early": "old", "steady/rewritten": "old|" + stale,
			"swapped/f": "old|" + stale, "emptied/f": "old|" + stale, "filled/f": "No such file or directory|" + stale,
		} {
			assert.Regexp(t, "(?m)^"+v+" "+file+" ("+allowed+")$", second)
		}
	}
}

// changesOnNFS changes files under a job. The node's client has every name cached
// from before the launch, so only a fresh look can tell it of that.
const changesOnNFS = `echo changes:
for v in 3 4; do
	mkdir -p /export/$v/deep/env/{steady,swapped,twin,emptied,filled}
	(cd /export/$v/deep/env; for f in steady/{same,early,rewritten} swapped/f emptied/f; do echo old >$f; done; echo new >twin/f)
done
cat >rank <<'END'
for v in 3 4; do read -r _ <$TREECACHE_PREFIX/nfs$v/$v/deep/env/steady/early; done
touch started; until [ -e changed ]; do sleep 0.5; done
for v in 3 4; do
	cd $TREECACHE_PREFIX/nfs$v/$v/deep/env
	for f in steady/{same,early,rewritten} swapped/f emptied/f filled/f; do
		echo $v $f $(LC_ALL=C cat $f 2>&1 | sed 's/.*: //')
	done
done
END
on n1 as-user sh -c 'cat /nfs3/3/deep/env/*/* /nfs4/4/deep/env/*/* >/dev/null'
on n1 as-user treecache local -q --nodes 1 --cache-size 64MiB -- env TREECACHE_PLAIN_ERRORS=1 bash rank &
await test -e started
for v in 3 4; do (
	cd /export/$v/deep/env
	for f in steady/{early,rewritten}; do echo new 1<>$f; touch -r steady/same $f; done
	mv swapped gone; mv twin swapped; rm emptied/f; echo new >filled/f
) done
touch changed; wait $!`

func TestNamesThatAnNFSClientRemembersAreNotTakenForStorage(t *testing.T) {
	r := inGuest(t, `
chown root /export; install -d -o scientist /export/me; mkdir /p; cd /export/me
for n in n1 n2; do on $n mount.nfs server:/export /p -o vers=3,nolock,nosharecache,actimeo=3600; done
put() { as-user mkdir -p "${1%/*}"; echo "$2" >"$1"; }
put linked/v1/f old; put linked/v2/f new; put rebuilt/env/f old; as-user mkdir saves; as-user ln -s v1 linked/current
for n in n1 n2; do on $n as-user sh -c 'cat /p/me/linked/current/f /p/me/rebuilt/env/f; ! ls /p/me/saves/env.snap' >/dev/null 2>&1; done

mv linked/current linked/was; as-user ln -s v2 linked/current; mv rebuilt/env rebuilt/was; put rebuilt/env/f saved
mount --bind /export /p; as-user treecache snapshot save /p/me/rebuilt/env --out /p/me/saves/env.snap >&2; put rebuilt/env/f live

printf 'n1\nn2\n' >/run/hosts
on n1 as-user treecache plan --hosts /run/hosts --no-remember --in-place /p/me/linked/current --snapshot /p/me/saves/env.snap --out /dev/shm/job >&2
for n in n1 n2; do on $n as-user treecache node --job - --cache-size 64M --dir /tmp/n </dev/shm/job >/run/$n.out & done
for n in n1 n2; do await grep -q ready /run/$n.out; done
for n in n1 n2; do
	on $n as-user treecache exec --dir /tmp/n -- sh -c 'stat --cached=never /p/me/rebuilt >/dev/null
		cat /p/me/linked/current/f /p/me/rebuilt/env/f; touch /p/me/linked/current/out 2>/dev/null || echo refused'
done
`+firstFrozenJobOnNFS)
	assert.Equal(t, strings.Repeat("new\nsaved\nrefused\n", 2)+"frozen\n", r.stdout)
}

// firstFrozenJobOnNFS makes a store of treecache submit after n2 has found it missing. Slurm is a mock.
const firstFrozenJobOnNFS = `put code/f frozen; as-user mkdir memory; mkdir /shared/mocks; PATH=/shared/mocks:$PATH
printf '#!/bin/sh\ncase $1 in --test-only) echo "sbatch: test-only : set" ;; *) echo "${1#--comment=}" >/p/me/saves/mark ;; esac\n' >/shared/mocks/sbatch
printf '#!/bin/sh\necho 2 2@1 2+1 0 $(cat /export/me/saves/mark 2>/dev/null)\n' >/shared/mocks/squeue
printf '#!/bin/sh\necho ClusterName = centre\n' >/shared/mocks/scontrol; chmod 755 /shared/mocks/*
on n2 as-user sh -c '! ls /p/me/memory/submitted-$(id -u)' 2>/dev/null
as-user env PATH=$PATH TREECACHE_MEMORY=/p/me/memory treecache submit --software /p/me/code -- sbatch job.sh >&2; put code/f live
on n2 as-user env PATH=$PATH SLURM_JOB_ID=2 treecache local -q --nodes 1 --cache-size 64M --no-remember -- cat {treecache}/p/me/code/f`
