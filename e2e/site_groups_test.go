package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// n1LacksProject makes a directory that only the group "project" can read, in which n1 does not list the user.
const n1LacksProject = mountWork + `install -d -g project -m 770 disk/project; install -d -m 700 disk/closed; touch disk/project/input
sed '/^project:/s/scientist,//' /etc/group >/run/cluster/group; on n1 mount --bind /run/cluster/group /etc/group
`

func TestNoCacheStartsOnANodeThatLacksAGroupOfTheJobs(t *testing.T) {
	c := inCentre(t, n1LacksProject+`batch -w n1 --wrap 'echo unused'
batch -w n1 --wrap 'ls /treecache/shared/work; echo went on'
batch -w n1 --wrap 'treecache run -q -- srun ls {treecache}/shared/work/project'
batch -N3 -w n1,n2,n3 --wrap 'srun -N1 -w n2 ls /treecache/shared/work/project; ls /treecache/shared/work; echo went on'`, "treecache")
	assert.Equal(t, "unused\ninput\ninput\n", c.stdout)
	assert.Regexp(t, `(?s)(cannot start on n1: the node does not list you in the job's group 4243.*){2}`, c.stderr)
}

func TestADenialForAGroupThatOnlyALaterStepHasEndsTheJob(t *testing.T) {
	c := inCentre(t, n1LacksProject+`cat >steps <<'END'
ssh n1 ls /treecache/shared/work
srun --jobid=1 sh -c 'ls /treecache/shared/work/closed || echo denied; ls work/project; ls /treecache/shared/work/project; echo went on'
END
as-user salloc -w n1 env -i PATH=$PATH sh steps || true # the nodes see the login node's processes
await idle`, "treecache")
	assert.Equal(t, "closed\nproject\ndenied\ninput\n", c.stdout)
	assert.Contains(t, c.stderr, "the cache lacks the job's group")
}

func TestALaunchUnderAnotherGroupHasAPrefixThatItCanEnter(t *testing.T) {
	c := inCentre(t, `batch --wrap 'sg project -c "treecache run -q -- cat {treecache}/shared/storage/env/data"'`, "treecache", "work-on-storage")
	assert.Equal(t, "cached\n", c.stdout)
	assert.Contains(t, c.stderr, "another group than its job")
}
