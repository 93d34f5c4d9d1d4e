package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHostsLingerWhileOneIsSilentButNotForOneThatHasEnded(t *testing.T) {
	t.Parallel()
	own, silent := listen(t), listen(t)
	relays := []string{own.Addr().String(), silent.Addr().String()}
	r, left := New("own", pass, "", nil, nil), make(chan struct{})
	go r.Serve(own)
	go func() {
		defer close(left)
		r.Linger(t.Context(), relays, 0, func() bool { return false }, func() bool { return true })
	}()
	select {
	case <-left:
		require.Fail(t, "a host's silence was taken to mean that it has no ranks")
	case <-time.After(2 * LingerTime(len(relays))):
	}
	require.NoError(t, silent.Close())
	select {
	case <-left:
	case <-time.After(time.Minute):
		require.Fail(t, "a host that had ended was waited for")
	}
}
