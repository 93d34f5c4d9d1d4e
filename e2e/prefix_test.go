package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// resume reads by the path that its first run saved, as a checkpoint would.
const resume = `cat >resume <<'END'
#!/bin/sh
treecache run -q -- srun sh -c '[ -s saved ] || echo {treecache}/shared/storage/env/data >saved; sleep 0.2; cat $(head -1 saved)'
END
`

func TestAJobWithWholeNodesFindsThePathsThatAnEarlierOneSaved(t *testing.T) {
	c := inCentre(t, resume+`batch --nodes=1 --exclusive resume
# A job that is killed leaves its dead mounts under the name.
as-user sbatch --quiet --nodes=2 --exclusive --wrap "treecache run -- srun sh -c 'touch started; sleep 600'"
await test -e started
owners=$(for node in n1 n2; do on $node sh -c 'grep -h . /tmp/treecache-job-*/owner'; done)
kill -STOP $owners; kill -KILL $owners
await idle
leftovers >killed
batch --nodes=2 --cpus-per-task=2 resume`)
	assert.Contains(t, c.file(t, "killed"), "/tmp/treecache-4242/0/mnt fuse.treecache")
	assert.Equal(t, "/tmp/treecache-4242/0/mnt/shared/storage/env/data\n", c.file(t, "saved"))
	assert.Equal(t, []string{"cached", "cached", "cached"}, c.lines())
	assert.NotContains(t, c.stderr, "temporary")
}

func TestAPrefixThatIsNotSafelyTheUsersIsTemporary(t *testing.T) {
	c := inCentre(t, `cat >show <<'END'
#!/bin/sh
treecache run -q -- srun sh -c 'echo $TREECACHE_PREFIX $(cat {treecache}/shared/storage/env/data)'
END
batch --nodes=2 show
on n2 as-user sh -c 'mkdir /tmp/mine; touch /tmp/mine/owner; ln -s mine /tmp/treecache-4242'
batch --nodes=2 --exclusive show
on n2 rm /tmp/mine/owner /tmp/treecache-4242
batch --nodes=2 --exclusive --wrap 'treecache run -q -- env -u TREECACHE_CACHE -u TREECACHE_PREFIX PATH=$PATH sh show'`)
	assert.Len(t, c.lines(), 6)
	for _, line := range c.lines() {
		assert.Regexp(t, `^/tmp/treecache-job-4242-\w+/0/mnt cached$`, line)
	}
	assert.Equal(t, 1, strings.Count(c.stderr, "temporary, since the job does not have whole nodes"))
	assert.Equal(t, 1, strings.Count(c.stderr, `temporary, since "/tmp/treecache-4242" is taken on n2`))
	assert.Equal(t, 1, strings.Count(c.stderr, `temporary, since "/tmp/treecache-4242" is taken on n1`))
}

func TestNoRankStartsWhereAnotherUserHasMadeTheStablePrefix(t *testing.T) {
	c := inCentre(t, `saved=/tmp/treecache-4242/0/mnt/shared/storage/env
on n2 sh -c "mkdir -p $saved; echo planted >$saved/data"
for share in --exclusive --oversubscribe; do
	batch --nodes=4 $share --wrap "treecache run -q -- srun cat $saved/data; echo status \$?"
done
on n2 rm -r /tmp/treecache-4242`)
	assert.Equal(t, "status 1\nstatus 1\n", c.stdout)
	assert.Equal(t, 2, strings.Count(c.stderr, `"/tmp/treecache-4242", where your jobs have their prefix, belongs to another user (0)`))
}
