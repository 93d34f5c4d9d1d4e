package guard

import (
	"path"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAVersionInANameIsNotTakenForATypeOfFile(t *testing.T) {
	for name, mayBeDir := range map[string]bool{
		"model": true, "model-1.2": true, "model-2.dev0": true, "lib.linux-x86_64-cpython-311": true, "data.h5": false, "run-1.2.csv": false,
	} {
		assert.Equal(t, mayBeDir, dirEnding.MatchString(path.Ext(name)), name)
	}
}
