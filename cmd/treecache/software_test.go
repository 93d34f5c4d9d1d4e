package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnAdvisedLineKeepsTheUsersOwnFlags(t *testing.T) {
	defer func(args []string) { os.Args = args }(os.Args)
	os.Args = strings.Fields("treecache run --dry-run tidy --dry-run -- old")
	c, args, err := rootCommand.Find(os.Args[1:])
	require.NoError(t, err)
	require.NoError(t, c.ParseFlags(args))
	require.Equal(t, strings.Fields("run --software env tidy --dry-run -- old"), argumentsWith([]string{"--software", "env"}))
}
