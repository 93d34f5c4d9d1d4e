package hosts

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAShellReadsQuotedWordsAsTheyWere(t *testing.T) {
	ssh := Shell{Words: []string{"sh", "-c", `exec sh -c "$1"`}} // it takes a host, and then one command line
	out, err := ssh.Command(t.Context(), Target{Name: "elsewhere"}, []string{"printf", "[%s]", "it's", "$HOME `x`", "", "a\nb"}).Output()
	require.NoError(t, err)
	assert.Equal(t, "[it's][$HOME `x`][][a\nb]", string(out))
}
