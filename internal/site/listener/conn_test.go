package listener

import (
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

func TestAListenerThatIsStartingAgainIsAwaited(t *testing.T) {
	// A port that is only bound refuses callers, and nobody else can take it.
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	socket := os.NewFile(uintptr(fd), "a port")
	defer socket.Close()
	require.NoError(t, syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := syscall.Getsockname(fd)
	require.NoError(t, err)
	n, err := NewNetwork(job.NewKey())
	require.NoError(t, err)
	n.ports = []string{strconv.Itoa(address.(*syscall.SockaddrInet4).Port)}

	_, err = n.Redial(t.Context(), "127.0.0.1", 0)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	dialled := make(chan error, 1)
	go func() {
		c, err := n.Redial(t.Context(), "127.0.0.1", time.Hour)
		if dialled <- err; err == nil {
			_ = c.Close()
		}
	}()
	time.Sleep(100 * time.Millisecond)
	require.NoError(t, syscall.Listen(fd, 1))
	l, err := net.FileListener(socket)
	require.NoError(t, err)
	defer l.Close()
	go n.Serve(l, func(*Conn) {})
	assert.NoError(t, <-dialled)
}
