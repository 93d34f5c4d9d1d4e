package swarm

import (
	"bytes"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryMemberGetsEveryFile(t *testing.T) {
	from, all := t.TempDir(), []byte{}
	var files []File
	for i, size := range []int64{3*blockSize + 5, 0, 7, blockSize} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(data)
		files, all = append(files, File{strconv.Itoa(i), size}), append(all, data...)
		require.NoError(t, os.WriteFile(filepath.Join(from, strconv.Itoa(i)), data, 0o644))
	}
	for _, members := range []int{1, 2, sources + 4} {
		var (
			listeners []net.Listener
			addresses []string
			copies    []*Copy
		)
		for range members {
			l, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer l.Close()
			listeners, addresses = append(listeners, l), append(addresses, l.Addr().String())
		}
		for place, l := range listeners {
			c, err := Member{Members: addresses, Place: place, From: from, To: t.TempDir()}.Join(l, files...)
			require.NoError(t, err)
			copies = append(copies, c)
		}
		for _, c := range copies {
			var got bytes.Buffer
			_, err := c.WriteTo(&got)
			require.NoError(t, err)
			assert.True(t, bytes.Equal(all, got.Bytes()), "member %d of %d", c.Place, members)
			assert.FileExists(t, filepath.Join(c.To, "1"))
		}
	}
}

func TestAFileThatStorageLacksIsAnError(t *testing.T) {
	c, err := Member{Members: []string{""}, From: t.TempDir(), To: t.TempDir()}.Join(nil, File{"absent", 1})
	require.NoError(t, err)
	assert.ErrorIs(t, c.Wait(), os.ErrNotExist)
}
