package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAChangeToWhatOnlyAnACLOpensFailsTheJobUntilTheNextSave(t *testing.T) {
	c := inCentre(t, `install -d -o scientist lab lab/stack; install -d -m 700 lab/stack/licensed
setfacl -m u:postdoc:rx lab/stack/licensed; echo 1 >lab/stack/licensed/f; sleep 1
save() { as-user treecache snapshot save lab/stack --out lab/stack.snap --public >&2; }
use() { AS=postdoc as-user treecache run --no-remember --snapshot lab/stack.snap --in-place lab/stack -- sh -c 'cat /shared/lab/stack/licensed/f; true' || echo failed; }
save; use
touch lab/stack/licensed/README; sleep 42; use # a save keeps no version of what had changed more recently
save; echo 2 >lab/stack/licensed/f; sleep 1
save; use`)
	assert.Equal(t, "1\nfailed\n2\n", c.stdout)
}

func TestASharedSaveRefusesAProgramThatOnlyAnACLLetsRun(t *testing.T) {
	c := inCentre(t, `install -d -o scientist lab lab/stack; install -m 744 /bin/true lab/stack/solve; sleep 1
save() { as-user treecache snapshot save lab/stack --out lab/stack.snap --public >&2 && echo saved || echo refused; }
save
setfacl -m u:postdoc:rx lab/stack/solve; sleep 1; save
chmod +x lab/stack/solve; sleep 1; save`)
	assert.Equal(t, "saved\nrefused\nsaved\n", c.stdout)
}
