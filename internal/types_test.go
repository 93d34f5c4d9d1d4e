package internal

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// asksForType matches a use of a type's number, or a test of its name. Code may still print a name, and compare two mounts'.
var asksForType = regexp.MustCompile(`_MAGIC\b|FSTypeFilter|"fuse\.\w|\.(FSType|fsType) [!=]= "|switch .*\.(FSType|fsType) \{|(Contains|HasPrefix|HasSuffix)\([^()]*\.(FSType|fsType)\b`)

func TestOnlyTheTableKnowsTypesOfFileSystems(t *testing.T) {
	for _, top := range []string{".", "../cmd"} {
		require.NoError(t, filepath.WalkDir(top, func(file string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") || filepath.Dir(file) == "sys/fstype" {
				return err
			}
			text, err := os.ReadFile(file)
			for line := range strings.SplitSeq(string(text), "\n") {
				if asksForType.MatchString(line) {
					assert.Fail(t, "ask package fstype for a trait", "%s: %s", file, line)
				}
			}
			return err
		}))
	}
}
