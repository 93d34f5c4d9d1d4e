package hosts

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyAnotherSchedulersJobOfSeveralHostsIsRefused(t *testing.T) {
	here, err := os.Hostname()
	require.NoError(t, err)
	for _, c := range []struct {
		variable, hosts string
		refused         bool
	}{
		{"LSB_DJOB_HOSTFILE", "r1-c1\nr1-r2\n", true},
		{"LSB_DJOB_HOSTFILE", "r1-r2\nr1-r2\n", false},
		{"LSB_DJOB_HOSTFILE", "n[1-2]\n", true},
		{"LSB_DJOB_HOSTFILE", "h:2\nh:4\n", false},
		{"LSB_DJOB_HOSTFILE", here + "\nlocalhost\n", false},
		{"CCS_NODEFILE", here + "\nother\n", true},
		{"MY_HOSTFILE", "far1\nfar2\n", false},
		{"HOSTFILE", here + "\nother\n", false},
	} {
		t.Run(c.variable, func(t *testing.T) {
			t.Setenv(c.variable, t.TempDir()+"/hosts")
			require.NoError(t, os.WriteFile(os.Getenv(c.variable), []byte(c.hosts), 0o600))
			assert.Equal(t, c.refused, checkOneHost() != nil)
		})
	}
}
