package preauth

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSilentConnectionsAreBoundedAndKeepNobodyOut(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	var unproved atomic.Int32
	go Serve(l, func(conn net.Conn, proved func()) { // it echoes, and takes the first byte for proof
		defer conn.Close()
		if unproved.Add(1) > Size {
			t.Error("the lobby is overfull")
		}
		_, err := io.CopyN(io.Discard, conn, 1)
		unproved.Add(-1)
		if err == nil {
			proved()
			_, _ = io.Copy(conn, conn)
		}
	})
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", l.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	echo := func(conn net.Conn) {
		_, err := conn.Write([]byte("ab"))
		require.NoError(t, err)
		_, err = conn.Read(make([]byte, 1))
		require.NoError(t, err)
	}

	early := dial()
	echo(early)
	for range Size + 50 {
		dial()
	}
	echo(dial())
	echo(early)
}
