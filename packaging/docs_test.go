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
	top, _ := filepath.Glob("*.md")
	pages, _ := filepath.Glob("docs/*.md")
	require.NotEmpty(t, pages)
	for _, page := range append(top, pages...) {
		text, err := os.ReadFile(page)
		require.NoError(t, err)
		for _, link := range regexp.MustCompile(`\]\(([^):#]+)[)#]`).FindAllStringSubmatch(string(text), -1) {
			first, _, _ := strings.Cut(filepath.Join(filepath.Dir(page), link[1]), "/")
			assert.Contains(t, shipped, first, "%s links to %s", page, link[1])
		}
	}
}
