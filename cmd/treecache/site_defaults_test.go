package main

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/site/helper"
)

func TestADefaultThatNoLaunchCanUseIsRefused(t *testing.T) {
	assert.NoError(t, checkDefaults([]helper.Default{{Flag: "packs-dir", Value: "/local"}, {Flag: "interface", Value: "hsn*"}}))
	assert.Error(t, checkDefaults([]helper.Default{{Flag: "packs-dir", Value: "$TMPDIR"}}))
	assert.Error(t, checkDefaults([]helper.Default{{Flag: "interface", Value: "eth0, fast0"}}))
	assert.Error(t, checkDefaults([]helper.Default{{Flag: "remote-shell", Value: "ssh -o 'BatchMode yes"}}))
}

func TestASaveTakesADefaultOfCallsThatOnlyALaunchCanMake(t *testing.T) {
	t.Setenv("TREECACHE_STORAGE_CALLS", "256")
	f, c := new(storageFlags), new(cobra.Command)
	f.register(c)
	require.NoError(t, applySiteDefaults(c))
	require.NoError(t, f.check(c))
	require.NoError(t, c.Flags().Set("storage-calls", "256"))
	require.Error(t, f.check(c))
}
