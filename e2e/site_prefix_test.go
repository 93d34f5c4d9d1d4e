package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const sitePrefixPattern = `/run/treecache/users/4242/(same/)?\w+/0/mnt`

func TestAtASiteNoOtherUserCanMakeAPrefixThatTheyHaveSeen(t *testing.T) {
	c := inCentre(t, `printf 'n%s\n' 2 3 >hosts
show='echo $TREECACHE_PREFIX $(cat $TREECACHE_PREFIX/shared/storage/env/data)'
{
	batch --nodelist=n1 --wrap "treecache run -q -- srun sh -c '$show'"
	as-user salloc -Q --exclusive --nodelist=n1 treecache run -q -- srun -n1 sh -c "$show"
	on n2 as-user treecache run -q --hosts hosts -- sh -c "$show"
	as-user treecache run -q -- sh -c "$show"
	as-user treecache local -q --nodes 1 -- sh -c "$show"
} >seen; await idle

umount --lazy /run/treecache/users/4242; rmdir /run/treecache/users/4242 # as a reboot does
for run in env "on n1" "on n4"; do
	$run env AS=postdoc as-user treecache run -q -- true
	for prefix in $(cut -d' ' -f1 seen); do
		$run env AS=postdoc as-user mkdir -p $prefix 2>&1 | grep -o 'Permission denied'
	done
done | uniq -c`, "treecache shared-nodes")
	assert.Regexp(t, `^(`+sitePrefixPattern+` cached\n){5}$`, c.file(t, "seen"))
	assert.Equal(t, "15 Permission denied", strings.TrimSpace(c.stdout))
}

func TestAtASiteJobsOnSharedNodesHaveALastingPrefixWhereItIsFree(t *testing.T) {
	c := inCentre(t, `launch() { as-user sbatch -Q -w n1 -n1 -o $1 -e $1.err --wrap "treecache run -- srun sh -c 'echo \$TREECACHE_PREFIX; $2'"; }
launch first 'echo $TREECACHE_PREFIX/shared/storage/env/data >saved'; await idle
launch second 'cat $(cat saved); touch holding; until test -e done; do sleep .1; done'
await test -e holding; launch beside 'touch done'; await idle; cat first second; cat *.err >&2`, "treecache shared-nodes")
	const lasting = "/run/treecache/users/4242/same/site/0/mnt\n"
	assert.Equal(t, lasting+lasting+"cached\n", c.stdout)
	assert.Regexp(t, `^/run/treecache/users/4242/\w+/0/mnt\n$`, c.file(t, "beside"))
	assert.Equal(t, 1, strings.Count(c.stderr, "prefix is temporary"))
}

func TestAUsersDirectoryAtASiteIsNoBurdenToOthers(t *testing.T) {
	c := inCentre(t, `base=/run/treecache/users/4244; postdoc() { on n1 env AS=postdoc as-user "$@"; }
postdoc treecache run -q -- true
postdoc sh -c "head -c 100M /dev/zero >$base/full" 2>&1 | grep -o 'No space left'
postdoc flock /run/treecache/users true 2>/dev/null || echo no lock
batch --nodelist=n1 --wrap 'treecache run -q -- srun cat {treecache}/shared/storage/env/data'

# The cache itself is in --tmp-dir.
on n1 as-user treecache run -q -- sh -c 'find /proc/$(pgrep -f "^treecache cache-process")/fd -lname "*/.treecache-*" -printf "%l\n" | cut -c-19 | uniq'

# The prolog must get past a stalled mount of the user's over that directory.
postdoc sh -c "rm $base/full; exec standin mount --server 10.1.0.254:7000 $base" >covered &
await test -s covered; server=$(pgrep -u postdoc -x standin); kill -STOP $server
AS=postdoc as-user srun -Q --chdir=/ --nodelist=n1 echo started; await idle
batch --exclusive --nodelist=n1 --wrap 'findmnt -no TARGET -S treecache-user | sort'; kill -KILL $server
on n1 findmnt -S treecache-user || echo none left
sinfo --noheader --format=%t`, "treecache shared-nodes")
	assert.Equal(t, "No space left\nno lock\ncached\n/tmp/treecache-job-\nstarted\n/run/treecache/users/4242\n/run/treecache/users/4244\nnone left\nidle\n", c.stdout)
}

func TestALaunchThatASiteGivesNoDirectoryIsRefused(t *testing.T) {
	c := inCentre(t, `echo n1 >hosts; echo n2 >others
for machine in login n1; do view=$(</run/cluster/$machine.view.pid); kill -KILL $view; await test ! -e /proc/$view/exe; done
refused() { "$@" {treecache-exec} echo ran 2>said || grep -oE 'restart treecache-view|only one of this host and' said | uniq; }
refused as-user treecache run -q --
refused as-user treecache run -q --hosts others -- ssh n2
refused on n2 as-user treecache run -q --hosts hosts -- ssh n1
as-user treecache local -q --nodes 1 -- echo ran 2>&1 | grep -o 'restart treecache-view'
on n2 mount -t tmpfs none /etc/treecache
refused on n3 as-user treecache run -q --hosts others -- ssh n2

# A job needs no service, and its mount namespace need show no later mount.
as-user srun -Q --nodelist=n1 treecache run -q -- cat {treecache}/shared/storage/env/data; await idle`, "treecache shared-nodes job-container")
	assert.Equal(t, strings.Repeat("restart treecache-view\n", 4)+"only one of this host and\ncached\n", c.stdout)
}
