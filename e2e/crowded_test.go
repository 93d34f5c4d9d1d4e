package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/storage"
)

// withNames makes a directory of so many names on a new file system of that type, in whose namespace script is then run.
func withNames(t *testing.T, fsType string, names int, script string) string {
	needRoot(t)
	t.Parallel()
	top := t.TempDir()
	fill := filepath.Join(top, "fill.py")
	require.NoError(t, os.WriteFile(fill, fmt.Appendf(nil, "for i in range(%d): open('%%07d' %% (i * 7919 %% %[1]d), 'w').close()", names), 0o600))
	return startProgram(t, "unshare", "--mount", "sh", "-ec", `mkdir $1/top; mount -t $2 none $1/top; mkdir $1/top/d; cd $1/top/d; $3 $1/fill.py; sleep 1; `+script,
		treecachePath, top, fsType, systemPython).wait(t).ok(t)
}

func TestOutputInACrowdedWorkingDirectoryDoesNoHarm(t *testing.T) {
	assert.Equal(t, "60000\nmissing\n", withNames(t, "tmpfs", 60000, `test $(stat -c %s .) -gt 1048576
		$0 local -q --nodes 1 -- sh -ec 'touch output; ls $0 | wc -l; test -e $0/absent || echo missing' {treecache}$PWD`))
}

func TestOutputInAWorkingDirectoryWithMoreNamesThanTheLaunchKeepsDoesNoHarm(t *testing.T) {
	assert.Equal(t, "125000\nmissing\n", withNames(t, "tmpfs", 125000,
		`$0 local -q --nodes 1 --path . -- sh -ec 'touch output; ls $0 | wc -l; test -e $0/absent || echo missing' {treecache}$PWD`))
}

func TestADirectoryWhoseSizeHidesHowHugeItIsGoesByName(t *testing.T) {
	const names = storage.ManyNames + 1000
	assert.Equal(t, fmt.Sprintln(names), withNames(t, "ramfs", names, `cd ..; ls -U d >direct
		$0 local -q --nodes 1 -- sh -ec 'cd $0; test -e d/0000007; test ! -e d/absent; ls -U d' {treecache}$PWD >cached; cmp direct cached; wc -l <cached`))
}

func TestANameThatIsListedOnlyInAnotherCaseIsMissingThoughItsDirectoryHasChanged(t *testing.T) {
	assert.Equal(t, "missing\nmissing\n", withNames(t, "tmpfs", 1, `touch Makefile; sleep 1
		$0 local -q --nodes 1 -- sh -ec 'touch output; test -e $0/makefile || echo missing; touch MAKEFILE; test -e $0/MAKEFILE || echo missing' {treecache}$PWD`))
}

func TestTheNamesOfHugeDirectoriesDoNotSwellTheJob(t *testing.T) {
	size := withNames(t, "tmpfs", 125000, `echo 127.0.0.1 >../hosts; $0 plan --hosts ../hosts --path . --out ../job >&2; wc -c <../job`)
	assert.Less(t, len(strings.TrimSpace(size)), len("100000"), size)
}

// Storage that ignores case would look just the same.
func TestANameWhoseTwinHasGoneIsNotTakenForMissing(t *testing.T) {
	assert.Equal(t, "failed\n", withNames(t, "tmpfs", 1, `touch Makefile; sleep 1
		$0 local -q --nodes 1 -- sh -c 'rm Makefile; test -e $0/makefile; true' {treecache}$PWD || echo failed`))
}

func TestAHiddenNameIsMissingThoughItsListedDirectoryHasChanged(t *testing.T) {
	assert.Equal(t, "missing\n", withNames(t, "tmpfs", 1, `mkdir sub; sleep 1
		$0 local -q --nodes 1 -- sh -ec 'ls $0/sub; touch sub/output; test -e $0/sub/.ckpt || echo missing' {treecache}$PWD`))
}
