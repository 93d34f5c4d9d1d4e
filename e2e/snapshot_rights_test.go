package e2e

import (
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
