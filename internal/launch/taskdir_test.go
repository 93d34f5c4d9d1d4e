package launch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/front/mount"
)

func TestAStepsDirectoryIsFoundPastOptionsThatHideItsProgram(t *testing.T) {
	for line, dirs := range map[string]string{
		"srun --multi-prog --chdir=/a tasks.conf":   "/a",
		"srun --bcast -D /a ./program":              "/a",
		"srun --plugins-option value --chdir /a id": "/a",
		"srun --chdir=/ env --chdir=/a id":          "/",
		"srun -n1 id : --multi-prog -D b conf":      "/here/ /here/b",
	} {
		assert.Equal(t, strings.Fields(dirs), taskDirs(mount.Start{Command: strings.Fields(line), Dir: "/here"}), line)
	}
}
