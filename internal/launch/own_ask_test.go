package launch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAStarterHasEndedBeforeItsListenerTidiesUp(t *testing.T) {
	for work, wantKilled := range map[time.Duration]bool{100 * time.Millisecond: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			var o ownStart
			var killed, ended bool
			ctx, kill := context.WithCancel(t.Context())
			o.starting.DoChan("", func() (any, error) {
				select {
				case <-time.After(work):
				case <-ctx.Done():
					killed = true
					time.Sleep(100 * time.Millisecond)
				}
				ended = true
				return nil, ctx.Err()
			})
			o.endStarter(kill)
			assert.Equal(t, []bool{wantKilled, true}, []bool{killed, ended})
		})
	}
}
