package supervisor

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

func TestAChildGetsEveryNodeInFewBytes(t *testing.T) {
	t.Parallel()
	want := &job.Spec{Key: job.NewKey(), Paths: []string{"/input"}, Nodes: []job.Address{
		{Host: "a", Port: 7}, {Host: "a", Port: 8}, {Host: "b", Port: 9}, {Host: "a", Port: 10}, {Host: "a", Port: 12}, {Host: "a", Port: 11},
	}}
	for port := range 10_000 {
		want.Nodes = append(want.Nodes, job.Address{Host: "c", Port: port})
	}
	encoded, err := encodeForChildren(want)
	require.NoError(t, err)
	file, err := encoded.Stat()
	require.NoError(t, err)
	got, err := decodeInChild(encoded)
	require.NoError(t, err)
	assert.Equal(t, want, got)
	assert.Less(t, int(file.Size()), len(want.Nodes))
}
