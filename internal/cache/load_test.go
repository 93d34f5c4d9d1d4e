package cache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job/restart"
	"kestrel.example/treecache/internal/status"
)

func TestTheLoadOnStorageOutlivesACacheProcess(t *testing.T) {
	file, err := restart.NewFile()
	require.NoError(t, err)
	defer file.Close()
	synctest.Test(t, func(t *testing.T) {
		for range 3 {
			life, end := context.WithTimeout(t.Context(), time.Second)
			inheritLoad(file).bequeath(life, func() status.Storage { return status.Storage{Calls: 2, Bytes: 10, Queued: 5, Holding: 1} })
			end()
		}
	})
	assert.Equal(t, status.Storage{Calls: 6, Bytes: 30}, inheritLoad(file).earlier)
}
