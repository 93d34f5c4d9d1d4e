package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAProgramThatProcHidesNeverLeavesThePrefixByALink(t *testing.T) {
	t.Parallel()
	backing, storage := writableStorage(t)
	shell(t, backing, "mkdir tree data; echo old >data/f; ln -s "+storage+"/data/f tree/link")
	local := t.TempDir()
	shell(t, local, "install -m 111 /bin/bash hidden")
	c := startCluster(t, 1, "--in-place", storage+"/tree")
	out := treecache(t, "exec", "--dir", c.state, "--", "sh", "-c", `cat "$0"; echo new >"$1/data/f"
		"$2" -c 'read word <"$0"; echo $word; echo spoilt >"$0" || echo refused' "$0"`, c.prefix(0)+storage+"/tree/link", storage, local+"/hidden")
	assert.Equal(t, "old\nold\nrefused\n", out.stdout)
	assert.Equal(t, "new\n", readText(t, backing, "data/f"))
}
