package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// A 32-bit program needs storage's own numbers, and JavaScript tells numbers apart only below 2^53.
func TestInodeNumbersAreAsSmallAsStorageAllows(t *testing.T) {
	t.Parallel()
	disk := writeTree(t, map[string]int{"data/f": 1})
	shell(t, disk, "ln -s data link")
	server := serveStandin(t, standin.Config{Dir: disk})
	first, second, saved := mountStandin(t, server, "first"), mountStandin(t, server, "second"), t.TempDir()+"/data.snap"
	treecache(t, "snapshot", "save", first+"/data", "--out", saved).ok(t)
	own := lstat(t, first+"/data/f").Ino
	for _, flags := range [][]string{{"--path", first + "/link"}, {"--software", first + "/data"}, {"--snapshot", saved}} {
		script := fmt.Sprintf(`[ $TREECACHE_NODE = 0 ] || { cd $TREECACHE_PREFIX; stat -c %%i .%s/data/f .%s/data/f; find .%[1]s/data -name f -printf %%i; }`, first, second)
		numbers := strings.Fields(runLocal(t, 2, script, append(flags, "-q")...).ok(t))
		require.Len(t, numbers, 3)
		dots := runLocal(t, 1, `/usr/bin/python3 -c '
import ctypes, sys
libc = ctypes.CDLL(None); libc.opendir.restype, libc.readdir.restype = ctypes.c_void_p, ctypes.POINTER(ctypes.c_uint64)
stream = ctypes.c_void_p(libc.opendir(sys.argv[1].encode()))
print(*(libc.readdir(stream)[0] >> 32 for dot in (".", "..")))' $TREECACHE_PREFIX`+first+"/data", append(flags, "-q")...).ok(t)
		high := lstat(t, first+"/data").Ino >> 32
		assert.Equal(t, fmt.Sprintln(high, high), dots, flags)
		assert.Equal(t, []string{fmt.Sprint(own), fmt.Sprint(own)}, []string{numbers[0], numbers[2]}, flags)
		other, err := strconv.ParseUint(numbers[1], 10, 64)
		require.NoError(t, err)
		assert.Equal(t, own>>53, other>>53, flags)
		assert.Equal(t, uint32(own), uint32(other), flags)
	}
}
