package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/status"
)

// A restartingJob has no counts until back.
type restartingJob struct {
	runningJob
	back time.Time
}

func (j restartingJob) Summary(context.Context) (status.Summary, error) {
	if time.Now().Before(j.back) {
		return status.Summary{Ranks: status.Mount{Uncounted: 1}}, nil
	}
	return status.Summary{Ranks: status.Mount{Reads: 1}}, nil
}

func TestTheReportWaitsOnlyALittleForAProcessThatIsBeingReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for away, counted := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
			summary, err := finalSummary(t.Context(), restartingJob{back: time.Now().Add(away)})
			require.NoError(t, err)
			assert.Equal(t, counted, summary.Ranks.Used())
		}
	})
}
