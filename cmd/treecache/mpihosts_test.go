package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWhichOfMpirunsHostsAreKnownToLackTheCache(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("all", []byte("n1 slots=2\nn3 slots=2\n"), 0o600))
	for command, refused := range map[string]bool{
		"mpirun -H n1,n3 x": true, "mpirun --host n1:2 x : --host n3:2 y": true, "mpirun --hostfile all x": true,
		"mpirun -H N1.lab:4,n2,localhost x": false, "mpirun -H n1-ib,n2-ib x": false, "mpirun -H n1,+n1 x": false, "mpirun x -H n1,n3": false,
		"mpirun --hostfile all -H n1 x": false, "mpirun --hostfile all -H n1,n3 x": true,
	} {
		assert.Equal(t, refused, checkMPIHosts(strings.Fields(command), []string{"n1", "n2"}) != nil, command)
	}
}
