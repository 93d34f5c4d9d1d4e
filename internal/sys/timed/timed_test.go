package timed

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEachWaitEndsAtItsEventOrItsLimit(t *testing.T) {
	const limit = time.Second
	waits := map[string]func(context.Context) (inTime bool){
		"Wait":  func(ctx context.Context) bool { return Wait(ctx.Done(), limit) },
		"Sleep": func(ctx context.Context) bool { return Sleep(ctx, limit) != nil },
		"Poll":  func(ctx context.Context) bool { return Poll(limit, func() bool { return IsClosed(ctx.Done()) }) },
		"ReceiveAwake": func(ctx context.Context) bool {
			_, inTime := ReceiveAwake(ctx.Done(), 4, limit/4)
			return inTime
		},
	}
	for name, wait := range waits {
		for _, event := range []time.Duration{limit / 3, 2 * limit} {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), event)
				defer cancel()
				began := time.Now()
				assert.Equal(t, event < limit, wait(ctx), name)
				assert.InDelta(t, min(event, limit), time.Since(began), float64(Tick), name)
			})
		}
	}
}

func TestALateCallGivesNoValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := func() (int, error) {
			time.Sleep(time.Second)
			return 7, io.EOF
		}
		value, err := Call(time.Second/2, call)
		assert.Zero(t, value)
		assert.ErrorIs(t, err, context.DeadlineExceeded)

		value, err = Call(2*time.Second, call)
		assert.Equal(t, 7, value)
		assert.ErrorIs(t, err, io.EOF)
	})
}
