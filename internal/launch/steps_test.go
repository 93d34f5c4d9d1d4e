package launch

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/launch/relay"
)

func TestAHostThatOthersFetchFromKeepsItsPlaceHoweverSlurmNumbersIt(t *testing.T) {
	var hosts, places []string
	for i := range 24 {
		hosts = append(hosts, fmt.Sprint("n", i))
	}
	argv := stepCommand(relay.NewTree([]string{"seed"}, hosts), hosts, []string{"/bin/sh", "-c", "printf $SLURM_NODEID"})
	for i, host := range hosts[:5] {
		task := exec.Command(argv[0], argv[1:]...)
		task.Env = []string{"SLURMD_NODENAME=" + host, fmt.Sprint("SLURM_NODEID=", len(hosts)-1-i)}
		place, err := task.Output()
		require.NoError(t, err)
		places = append(places, string(place))
	}
	assert.Equal(t, []string{"0", "1", "2", "20", "19"}, places)
}
