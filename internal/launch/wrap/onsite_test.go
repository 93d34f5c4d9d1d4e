package wrap

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDaemonsStartElsewhereByTheVariableThatSrunTakes(t *testing.T) {
	t.Setenv(remoteDirVariable, "")
	t.Setenv(workingDirVariable, "/work")
	undo := Cache{Prefix: "/d/0/mnt", Covered: []string{"/work"}}.startDaemonsElsewhere(true)
	assert.Equal(t, "/", SrunsDir(os.Environ()))
	assert.Equal(t, []string{"--set", "SLURM_WORKING_DIR=/work"}, undo)
}
