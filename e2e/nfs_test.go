package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSnapshotRuleAndMemoryOnRealNFS(t *testing.T) {
	r := inGuest(t, "2", `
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
	launch -- sh /nfs4/rank.sh "$@"
	wait
done

touch /export/lazy/old
launch --path /auto/lazy -- sh -c 'touch /nfs3/lazy/new; echo pinned: $(ls $TREECACHE_PREFIX/auto/lazy)'

mkdir -p /export/env/pkg
for i in $(seq 200); do echo old >/export/env/pkg/$i; done
edit() { touch -r "$1" /tmp/was; echo new >"$1"; touch -r /tmp/was "$1"; }
load() { launch --software /nfs4/env -- sh -c 'echo "$0:" $(cat $TREECACHE_PREFIX/nfs4/env/pkg/* | grep -c new)' "$1"; }
edit /export/env/pkg/1
load first
edit /export/env/pkg/99
load "warm client"
edit /export/env/pkg/150
echo 3 >/proc/sys/vm/drop_caches
before=$(rpcs n1)
load "cold client"
calls=$(($(rpcs n1) - before))
((calls < 150)) || echo "$calls calls for 200 files"
`)
	assert.Equal(t, "mapped: oo\nmapped: oo\npinned: old\nfirst: 1\nwarm client: 2\ncold client: 3\n", r.stdout)
}
