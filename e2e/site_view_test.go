package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheViewStaysUnderAProcessThatIsInsideIt(t *testing.T) {
	c := inCentre(t, helperSetUp+`
on n1 as-user bash -c 'cd /treecache/shared; for step in begun covered restarted; do
	until [ -e /shared/$step ]; do sleep 0.05; done; echo $step $(/bin/pwd) $(cat storage/env/data); touch /shared/$step.done; done' &
step() { touch $1; await test -e $1.done; }
step begun
AS=postdoc as-user srun --nodelist=n1 true; await idle
step covered
view=$(</run/cluster/n1.view.pid)
kill $view; await test ! -e /proc/$view/fd/0
on n1 treecache site view --once
step restarted`, "treecache")
	assert.Equal(t, "begun /treecache/shared cached\ncovered /treecache/shared cached\nrestarted /treecache/shared cached\n", c.stdout)
}

func TestALinkInACoverIsUnchanged(t *testing.T) {
	c := inCentre(t, `ln -s /shared/storage/env/data backing/env/link
batch --wrap 'treecache run --quiet --in-place /shared/storage/env -- srun readlink /shared/storage/env/link'
await clean`, "treecache")
	assert.Equal(t, "/shared/storage/env/data\n", c.stdout)
}

func TestAStepIsRefusedWhereTmpIsALink(t *testing.T) {
	c := inCentre(t, `as-user srun --chdir=/treecache/shared echo ran || echo refused; await idle`, "treecache", withTaskProlog,
		`CENTRE_PREPARE=mkdir /local
for run in "on n"{1..4} env; do $run sh -ec 'mount --bind /tmp /local; umount --lazy /tmp'; done
rmdir /tmp; ln -s local /tmp`)
	assert.Equal(t, "refused\n", c.stdout)
}

func TestAViewThatIsInUseFollowsWritableOnAndGoesWithThePackage(t *testing.T) {
	needRoot(t) // only root may be able to read the source tree
	removal, err := os.ReadFile("../packaging/before-removal")
	require.NoError(t, err)
	c := inCentre(t, mountWork+`mount --mkdir -t tmpfs -o ro none sealed
await grep -q ' /treecache/shared/sealed tmpfs ro' /proc/mounts
await grep -q ' /treecache/shared/work [^ ]* ro' /proc/mounts
as-user sh -c 'cd /treecache/shared; touch /shared/entered; exec sleep infinity' &
await test -e entered
view=$(</run/cluster/login.view.pid)
kill $view; await test ! -e /proc/$view/fd/0
echo 'writable-on = login' >>/etc/treecache/site.conf
treecache site view --once
as-user sh -c 'echo written >/treecache/shared/work/f'; cat work/f
grep -o ' /treecache/shared/sealed tmpfs r.' /proc/mounts
cp /bin/true bin/systemctl
sh -s remove <<'END'
`+string(removal)+`END
grep -c ' /treecache' /proc/mounts || cat work/f`, "treecache")
	assert.Equal(t, "written\n /treecache/shared/sealed tmpfs ro\n0\nwritten\n", c.stdout)
}
