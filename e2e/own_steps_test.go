package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// onStorage puts all that a user has on storage, the program too.
const onStorage = `mkdir -p backing/home backing/a/b/c/work backing/env/bin backing/env/lib backing/tools
cp bin/treecache backing/tools; cp /bin/true backing/env/bin/solve
cat >login <<'END'
cd /shared/storage/a/b/c/work
export HOME=/shared/storage/home TMPDIR=/shared/storage/home LD_LIBRARY_PATH=/shared/storage/env/lib
export PATH=/shared/storage/tools:/shared/storage/env/bin:$PATH
END
`

func TestTheCachesOwnStepsNeverEnterStorage(t *testing.T) {
	ownCores(t, 8)
	const launch = `treecache run --software /shared/storage/env --software /shared/storage/tools -- env -u TMPDIR srun --chdir=/ -N3 -x n4 solve`
	for name, c := range map[string]struct{ quirk, script string }{
		"slurm":       {"", `as-user salloc -Q -N4 sh -c '. ./login; ` + launch + `'`},
		"private-tmp": {"private-tmp", `as-user salloc -Q -N4 sh -c '. ./login; ` + launch + `'`},
		"dead-node": {"", `as-user salloc -Q -N4 --no-kill sh -c 'touch granted; until [ -e go ]; do sleep 0.05; done; . ./login; ` + launch + `' &
await test -e granted; kill -KILL $(cat /run/cluster/n4.slurmd.pid); touch go; wait $!`},
		"ssh": {"", `echo n1 n2 n3 n4 >hosts
as-user sh -c '. ./login; treecache run --hosts /shared/hosts --software /shared/storage/env -- aprun true {treecache-exec} true'`},
	} {
		t.Run(name, func(t *testing.T) {
			clients := inCentre(t, onStorage+c.script, c.quirk).counts(t).Clients
			assert.NotZero(t, clients["n1"], "the root")
			for _, node := range []string{"n2", "n3", "n4"} {
				assert.Zero(t, clients[node], node)
			}
		})
	}
}
