package e2e

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAJobWithSoftwareFetchesItsInputBeforeRanksAskForIt(t *testing.T) {
	ownCores(t, 4)
	const files, chunks = 4, 8
	server, top := slowStorage(t, 0, chunks<<20, append(numbered("input/f%d", files), "software/lib")...)
	c := startCluster(t, 3, "--software", top+"/software", "--path", top+"/input", "--ranks", "3")
	awaitReads(t, server, files*chunks)
	for node := range 3 {
		for _, name := range numbered("/input/f%d", files) {
			got, err := os.ReadFile(c.prefix(node) + top + name)
			require.NoError(t, err)
			assert.True(t, bytes.Equal(make([]byte, chunks<<20), got))
		}
	}
	assert.EqualValues(t, files*chunks, server.Counts().Ops.Reads)
}
