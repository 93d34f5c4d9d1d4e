package e2e

import (
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

func TestInputThatIsSharedByAnACLKeepsItsModes(t *testing.T) {
	needRoot(t)
	t.Parallel()
	home := openDir(t)
	data := filepath.Join(home, "data")
	user, err := strconv.Atoi(strings.TrimSpace(asUser(t, "id", "-u").wait(t).ok(t)))
	require.NoError(t, err)
	shell(t, home, `mkdir data; echo secret >data/table; echo 'echo ran' >data/tool; chown -R 5000:5000 data`)
	for name, rights := range map[string]uint16{".": 5, "table": 4, "tool": 5} {
		acl := item.ACL{
			{Tag: item.ACLOwner, Rights: rights | 2}, {Tag: item.ACLUser, Rights: rights, ID: uint32(user)},
			{Tag: item.ACLOwningGroup}, {Tag: item.ACLMask, Rights: rights}, {Tag: item.ACLOthers},
		}
		require.NoError(t, unix.Setxattr(filepath.Join(data, name), item.ACLAttribute, acl.Encode(), 0))
	}
	snapshot := filepath.Join(home, "data.snap")
	asUser(t, treecachePath, "snapshot", "save", data, "--out", snapshot).wait(t).ok(t)

	const look = `cd "$0" && stat -c '%a %u' . table tool && cat table && ./tool && [ ! -x table ]`
	for _, flags := range [][]string{nil, {"--in-place", data}, {"--snapshot", snapshot, "--in-place", data}} {
		dir := data
		if flags == nil {
			dir = "{treecache}" + data
		}
		argv := append(append([]string{treecachePath, "local", "--nodes", "1", "--no-remember"}, flags...), "--", "sh", "-c", look, dir)
		got := asUser(t, argv...).wait(t).ok(t)
		if flags != nil { // a user namespace shows other users as nobody
			got = strings.ReplaceAll(got, " 65534\n", " 5000\n")
		}
		assert.Equal(t, "750 5000\n640 5000\n750 5000\nsecret\nran\n", got, flags)
	}
}
