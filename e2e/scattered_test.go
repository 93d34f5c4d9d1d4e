package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func TestScatteredReadsDoNotCarryTheWholeFileToEachNode(t *testing.T) {
	ownCores(t, 4)
	const nodes, size, record = 8, 96<<20 + 5000, 6000
	disk, content := t.TempDir(), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(disk+"/input", content, 0o644))
	server := serveStandin(t, standin.Config{Dir: disk})
	top := mountStandin(t, server, "job")
	c := startCluster(t, nodes, "--cache-size", "256MiB")
	c.onEachNode(t, nodes, top+"/input", func(node int, file *os.File) error {
		random, got := rand.New(rand.NewPCG(1, uint64(node))), make([]byte, record)
		for i := range 400 {
			off := random.IntN(size - record)
			if i == 100 {
				off = size - record
			}
			if _, err := file.ReadAt(got, int64(off)); err != nil {
				return err
			}
			if !bytes.Equal(got, content[off:][:record]) {
				return fmt.Errorf("node %d has wrong bytes at %d", node, off)
			}
		}
		return nil
	})
	var carried int64
	for _, node := range c.status(t).Nodes {
		carried += node.Cache.ReceivedBytes
	}
	t.Logf("the network carried the file %.1f times", float64(carried)/size)
	assert.Less(t, carried, int64(6*size), "whole chunks would make it seven times")
	assert.Less(t, server.Counts().Ops.Bytes, int64(size*11/10))
}
