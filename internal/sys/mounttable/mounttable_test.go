package mounttable

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestALongLineHidesNoMount(t *testing.T) {
	dir, long := t.TempDir(), strings.Repeat("/deep", 20_000)
	require.NoError(t, os.WriteFile(dir+"/mountinfo", []byte("2 1 0:7 "+long+" "+long+" rw shared:1 - fuse  rw,user_id=7\n"+
		`3 1 0:8 / /a\040b ro - tmpfs none rw`+"\n"), 0o600))
	mounts, err := Of(dir, nil)
	require.NoError(t, err)
	require.Len(t, mounts, 2)
	assert.Equal(t, "rw,user_id=7", mounts[0].VFSOptions)
	assert.Greater(t, len(mounts[0].Mountpoint), unix.PathMax, "or it would name another directory")
	assert.Equal(t, "/a b", mounts[1].Mountpoint)
}
