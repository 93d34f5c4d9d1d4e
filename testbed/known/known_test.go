package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachOpenBugHasAScriptAndIsOpenInTheJournal(t *testing.T) {
	index, err := os.ReadFile("../../journal/bugs/README.md")
	require.NoError(t, err)
	bugs, err := openBugs("testdata")
	require.NoError(t, err)
	for _, b := range bugs {
		require.Regexp(t, "(?m)^\\| (open|limit) \\|[^|]*`"+b.name+"[ `]", string(index), b.name)
	}
}
