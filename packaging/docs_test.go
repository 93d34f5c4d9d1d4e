package packaging

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestThePackagedManualLinksOnlyToWhatIsPackaged(t *testing.T) {
	t.Chdir("..")
	script, err := os.ReadFile("packaging/build")
	require.NoError(t, err)
	var shipped []string
	for pattern := range strings.FieldsSeq(regexp.MustCompile(`cp -r (.*) "\$share/doc`).FindStringSubmatch(string(script))[1]) {
		names, _ := filepath.Glob(filepath.Clean(pattern))
		shipped = append(shipped, names...)
	}
	for _, l := range linksIn(t, "*.md", "docs/*.md") {
		first, _, _ := strings.Cut(l.file, "/")
		assert.Contains(t, shipped, first, "%s links to %s", l.page, l.file)
	}
}
