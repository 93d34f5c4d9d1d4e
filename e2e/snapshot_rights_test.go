package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The mask of such an ACL shows as the group's rights.
func TestASharedSaveSeesACLsBeneathACover(t *testing.T) {
	c := inCentre(t, `mkdir -p disk/data fs; echo secret >disk/data/s; chown -R scientist:project disk
chmod 600 disk/data/s; setfacl -m u:4999:r disk/data/s; bindfs disk fs; sleep 1
batch --nodes=1 --exclusive <<'END'
#!/bin/bash
eval "$(treecache start -q --in-place /shared/fs/data)"
treecache snapshot save fs/data --out fs/data.snap --group project
treecache stop
END
umount -l fs`, "treecache")
	assert.Contains(t, c.stderr, `cannot read "/shared/fs/data/s", whose ACL`)
	assert.Empty(t, c.stdout)
}

func TestASnapshotIsSharedWithoutItsHistoryAndCanBeMadePrivateAgain(t *testing.T) {
	c := inCentre(t, `install -d -o scientist lab; sleep 1
save() { as-user treecache snapshot save storage/env --out lab/env.snap "$@" >/dev/null; }
use() { AS=postdoc as-user treecache snapshot verify lab/env.snap >/dev/null && echo readable || echo private; }
save --public; use
AS=postdoc as-user ls lab/env.snap.versions || echo unlisted
save --group "" || echo refused
save --public=false; use
save; use`)
	assert.Equal(t, "readable\nunlisted\nrefused\nprivate\nprivate\n", c.stdout)
}

func TestAUserNamespaceDoesNotHideWhoMadeTheTemporaryDirectory(t *testing.T) {
	c := inCentre(t, `AS=postdoc as-user mkdir -m 1777 /tmp/theirs
for dir in /tmp/theirs /tmp; do as-user unshare -Urm treecache run -q --tmp-dir $dir -- echo ran || echo refused; done`)
	assert.Equal(t, "refused\nran\n", c.stdout)
	assert.Contains(t, c.stderr, `"/tmp/theirs" belongs to another user`)
}

func TestAUserNamespaceRefusesADirectoryWhoseOwnerItHides(t *testing.T) {
	c := inCentre(t, `mkdir /local; install -d -o postdoc -m 1777 /local/given
install -d -o postdoc /local/theirs; install -d -o scientist /local/theirs/mine; as-user mkdir /tmp/mine
for dir in /local/given /local/theirs/mine /tmp/mine /dev/shm; do
	as-user unshare -Urm treecache run -q --tmp-dir $dir -- echo ran || echo refused
done
as-user unshare -Urm treecache local -q --nodes 1 --dir /local/given/state -- echo ran || echo refused
find /local -mindepth 2 ! -name mine; rm -r /dev/shm/treecache0

# A launch's own ranks are in such a namespace too, but the launch has seen the owners.
mkdir -m 1777 /local/scratch
as-user treecache run -q --tmp-dir /local/scratch --in-place storage/env -- sh -ec 'treecache status >/dev/null; treecache run -q -- cat storage/env/data'`)
	assert.Equal(t, "refused\nrefused\nran\nran\nrefused\ncached\n", c.stdout)
	assert.Equal(t, 3, strings.Count(c.stderr, `hides who owns "/local", so use /tmp, /var/tmp or /dev/shm`), c.stderr)
}
