package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
	assert.Regexp(t, `/tmp/treecache4242/same/\w+/0/mnt fuse.treecache`, c.file(t, "killed"))
	assert.Regexp(t, `^/tmp/treecache4242/same/\w+/0/mnt/shared/storage/env/data\n$`, c.file(t, "saved"))
	assert.Equal(t, []string{"cached", "cached", "cached"}, c.lines())
	assert.NotContains(t, c.stderr, "temporary")
}

func TestAPrefixThatIsNotSafelyTheUsersIsTemporary(t *testing.T) {
	c := inCentre(t, `cat >show <<'END'
#!/bin/sh
treecache run -q -- srun sh -c 'echo $TREECACHE_PREFIX $(cat {treecache}/shared/storage/env/data)'
END
batch --nodes=2 show
on n2 as-user sh -c 'mkdir /tmp/mine; touch /tmp/mine/owner; ln -s ../mine /tmp/treecache4242/same'
batch --nodes=2 --exclusive show
on n2 rm /tmp/mine/owner /tmp/treecache4242/same
batch --nodes=2 --exclusive --wrap 'treecache run -q -- env -u TREECACHE_CACHE -u TREECACHE_PREFIX PATH=$PATH sh show'`)
	assert.Len(t, c.lines(), 6)
	for _, line := range c.lines() {
		assert.Regexp(t, `^/tmp/treecache4242/\w+/0/mnt cached$`, line)
	}
	assert.Equal(t, 1, strings.Count(c.stderr, "temporary, since the job does not have whole nodes"))
	assert.Equal(t, 1, strings.Count(c.stderr, `temporary, since "/tmp/treecache4242/same" is taken on n2`))
	assert.Equal(t, 1, strings.Count(c.stderr, `temporary, since "/tmp/treecache4242/same" is taken on n1`))
}

// The other user makes all that can be seen after the first job, on every node. Meanwhile n1 has lost its /tmp.
func TestAnotherUserCanNeitherMakeASavedPathNorStopALaunch(t *testing.T) {
	c := inCentre(t, resume+`batch --nodes=2 --exclusive resume
on n1 rm -r /tmp/treecache4242
AS=postdoc as-user srun -N4 sh -c 'for dir in /tmp/treecache-4242 /tmp/treecache4242 /tmp/treecache4242/same /tmp/treecache4242/*/*; do
	env=$dir/0/mnt/shared/storage/env; mkdir -p $env && echo planted >$env/data
done 2>/dev/null; true'
on n2 stat -c %U /tmp/treecache4242
batch --nodes=4 --wrap 'srun cat $(head -1 saved)'
for share in --exclusive --oversubscribe; do
	batch --nodes=4 $share --wrap 'treecache run -q -- srun -N1 -n1 -w n3 cat {treecache}/shared/storage/env/data; echo status $?'
done
for node in n1 n3 n4; do on $node rm -r /tmp/treecache4242; done; for node in n1 n2 n3 n4; do on $node rm -r /tmp/treecache-4242; done`)
	assert.Equal(t, "cached\ncached\nscientist\ncached\nstatus 0\ncached\nstatus 0\n", c.stdout)
	assert.Equal(t, 2, strings.Count(c.stderr, `temporary, since "/tmp/treecache4242" is not your own directory on n`))
}

func TestTheLastingPrefixIsNamedByASecretInTheHome(t *testing.T) {
	c := inCentre(t, `show() { batch --nodes=1 --exclusive --wrap "HOME=$1 treecache run -q -- printenv TREECACHE_PREFIX"; }
show /shared; show /tmp
AS=postdoc as-user readlink .local/state/treecache/prefix || rm .local/state/treecache/prefix
show /shared
rm .local/state/treecache/prefix; chmod 500 .local/state/treecache
show /shared`)
	names := strings.Fields(c.stdout)
	require.Len(t, names, 4)
	assert.Equal(t, names[0], names[1])
	assert.NotEqual(t, names[0], names[2])
	assert.Regexp(t, `^/tmp/treecache4242/\w{10}/0/mnt$`, names[3])
	assert.Equal(t, 1, strings.Count(c.stderr, "prefix is temporary"))
}
