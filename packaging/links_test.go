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

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	heading     = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	localLink   = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
)

// A link leads from a Markdown page to a file of the repository, and to a heading there unless anchor is empty.
type link struct{ page, file, anchor string }

// prose returns a page without its blocks of code.
func prose(t *testing.T, page string) string {
	text, err := os.ReadFile(page)
	require.NoError(t, err)
	return codeBlock.ReplaceAllString(string(text), "")
}

// linksIn returns the links of all pages that match the patterns.
func linksIn(t *testing.T, patterns ...string) (links []link) {
	for _, pattern := range patterns {
		pages, _ := filepath.Glob(pattern)
		require.NotEmpty(t, pages, pattern)
		for _, page := range pages {
			for _, match := range localLink.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(t, page), ""), -1) {
				file := page
				if match[1] != "" {
					file = filepath.Join(filepath.Dir(page), match[1])
				}
				links = append(links, link{page, file, match[2]})
			}
		}
	}
	require.NotEmpty(t, links)
	return links
}

// anchorsOf returns the names that GitHub gives a page's headings.
func anchorsOf(t *testing.T, page string) (anchors []string) {
	for _, match := range heading.FindAllStringSubmatch(prose(t, page), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestEveryLinkLeadsToAFileAndAHeading(t *testing.T) {
	t.Chdir("..")
	for _, l := range linksIn(t, "*.md", "docs/*.md", "journal/*.md", "journal/*/*.md") {
		_, err := os.Stat(l.file)
		if assert.NoError(t, err, "a link in %s", l.page) && l.anchor != "" {
			assert.Contains(t, anchorsOf(t, l.file), l.anchor, "%s links to %s#%s", l.page, l.file, l.anchor)
		}
	}
}
