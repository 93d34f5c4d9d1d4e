package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAtASiteAWriteThatTheModeForbidsIsRefusedAsReadOnly(t *testing.T) {
	c := inCentre(t, `chmod 444 backing/env/data
as-user srun -N1 env LC_ALL=C sh -c 'cat $0 >/dev/null; ! true <>$0' /treecache/shared/storage/env/data
await clean`, "treecache")
	assert.Contains(t, c.stderr, "Read-only file system")
}
