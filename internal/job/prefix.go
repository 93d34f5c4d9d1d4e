package job

import "strings"

const (
	// PrefixVariable names the environment variable that gives a rank its prefix.
	PrefixVariable = "TREECACHE_PREFIX"
	// NodeVariable gives a rank its node's number.
	NodeVariable = "TREECACHE_NODE"
	// PrefixMark stands for the prefix in a user's command and environment, where
	// the shell would expand PrefixVariable before it is set.
	PrefixMark = "{treecache}"
)

// Fill returns words with prefix in place of each PrefixMark.
func Fill(words []string, prefix string) []string {
	filled := make([]string, len(words))
	for i, word := range words {
		filled[i] = strings.ReplaceAll(word, PrefixMark, prefix)
	}
	return filled
}
