package launch

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/sys/procfs"
)

func TestAStepsDirectoryIsFoundPastOptionsThatHideItsProgram(t *testing.T) {
	for line, dirs := range map[string]string{
		"srun --multi-prog --chdir=/a tasks.conf":   "/a",
		"srun --bcast -D /a ./program":              "/a",
		"srun --plugins-option value --chdir /a id": "/a",
		"srun --chdir=/ env --chdir=/a id":          "/",
		"srun -n1 id : --multi-prog -D b conf":      "/here/ /here/b",
	} {
		assert.Equal(t, strings.Fields(dirs), taskDirs(procfs.Start{Command: strings.Fields(line), Dir: "/here"}), line)
	}
}

func TestOnlyAMissingDirectoryShowsThatAJobHasNoHolders(t *testing.T) {
	for said, has := range map[string]bool{"No such file or directory": false, "Communication connection failure": true} {
		step := hookedStep{commands: t.TempDir()}
		write := exec.CommandContext(t.Context(), "install", "/dev/stdin", step.commands+"/sbcast") // so that no child of this process has it open
		write.Stdin = strings.NewReader("#!/bin/sh\necho 'sbcast: error: REQUEST_FILE_BCAST(n1): " + said + "' >&2; exit 1")
		require.NoError(t, write.Run())
		assert.Equal(t, has, hasHolders(step.send(t.Context(), "1", "file", "text")), said)
	}
}
