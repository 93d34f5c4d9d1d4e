package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDoctorPassesAGoodNodeAndNamesRemedies(t *testing.T) {
	c := inCentre(t, `on n1 as-user treecache doctor >good
echo n1 n2 >hosts
as-user treecache run --hosts hosts --tmp-dir /shared -- true 2>one-directory && exit 1
on n1 as-user treecache doctor --tmp-dir /shared/storage >shared || echo shared
mknod -m 600 /run/closed c 10 229
on n2 mount --bind /run/closed /dev/fuse
on n2 as-user treecache doctor >closed || echo closed
on n2 as-user treecache run -- true || echo refused`)
	assert.Equal(t, "shared\nclosed\nrefused\n", c.stdout)
	assert.Regexp(t, `(?s)ok +FUSE.*ok +user namespaces.*ok +cache space.*clocks.*ok +ports`, c.file(t, "good"))
	assert.Contains(t, c.file(t, "shared"), "--tmp-dir")
	assert.Contains(t, c.file(t, "one-directory"), "--tmp-dir must be a directory of each host's own")
	assert.Regexp(t, `FAILED +FUSE.*permission denied\n +remedy: .*0666`, c.file(t, "closed"))
	assert.Contains(t, c.stderr, "/dev/fuse")
}
