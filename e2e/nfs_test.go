package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The node's NFS client has every name cached from before the launch, so only a
// fresh look can tell it of the changes.
func TestTheSnapshotRuleHoldsOnNFS(t *testing.T) {
	r := inGuest(t, "1", `
for v in 3 4; do
	mkdir -p /export/$v/deep/env/{steady,swapped,twin,emptied,filled}
	(cd /export/$v/deep/env; for f in steady/{same,early,rewritten} swapped/f emptied/f; do echo old >$f; done; echo new >twin/f)
done
cat >rank <<'END'
for v in 3 4; do read -r _ <$TREECACHE_PREFIX/nfs$v/$v/deep/env/steady/early; done
touch started; until [ -e changed ]; do sleep 0.1; done
for v in 3 4; do
	cd $TREECACHE_PREFIX/nfs$v/$v/deep/env
	for f in steady/{same,early,rewritten} swapped/f emptied/f filled/f; do
		echo $v $f $(LC_ALL=C cat $f 2>&1 | sed 's/.*: //')
	done
done
END
on n1 as-user sh -c 'cat /nfs3/3/deep/env/*/* /nfs4/4/deep/env/*/* >/dev/null'
on n1 as-user treecache local -q --nodes 1 --cache-size 64MiB -- bash rank &
await test -e started
for v in 3 4; do (
	cd /export/$v/deep/env
	for f in steady/{early,rewritten}; do echo new 1<>$f; touch -r steady/same $f; done
	mv swapped gone; mv twin swapped; rm emptied/f; echo new >filled/f
) done
touch changed; wait $!`)
	const stale = "Stale file handle"
	for _, v := range []string{"3", "4"} {
		for file, allowed := range map[string]string{
			"steady/same": "old", "steady/early": "old", "steady/rewritten": "old|" + stale,
			"swapped/f": "old|" + stale, "emptied/f": "old|" + stale, "filled/f": "No such file or directory|" + stale,
		} {
			assert.Regexp(t, "(?m)^"+v+" "+file+" ("+allowed+")$", r.stdout)
		}
	}
}
