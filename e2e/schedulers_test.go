package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAUsersOwnSettingForPALSIsKept(t *testing.T) {
	c := inCentre(t, `as-user treecache run -q -- printenv PALS_TRANSFER
as-user PALS_TRANSFER=1 treecache run -q -- printenv PALS_TRANSFER`)
	assert.Equal(t, "false\n1\n", c.stdout)
}
