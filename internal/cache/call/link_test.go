package call

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/transport/link"
)

func TestACallMayTakeAsLongAsItsLinkLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errGone := errors.New("gone")
		ask := func(op link.Op) ([]byte, error) {
			near, far := net.Pipe()
			theirs := link.New(t.Context(), far)
			go func() {
				_ = theirs.Serve(func(l *link.Link, m link.Message) error {
					return Answer(l, m, func(context.Context) ([]byte, error) {
						switch time.Sleep(time.Minute); m.Op {
						case protocol.OpOrder:
							return nil, errors.New("no root")
						case protocol.OpFinish:
							l.Close(errGone)
						}
						return []byte("slow"), nil
					})
				})
			}()
			return Once(link.New(t.Context(), near), op)
		}
		reply, err := ask(protocol.OpStatus)
		require.NoError(t, err)
		require.Equal(t, "slow", string(reply))
		_, err = ask(protocol.OpOrder)
		require.EqualError(t, err, "no root")
		_, err = ask(protocol.OpFinish)
		require.ErrorContains(t, err, "EOF")
	})
}
