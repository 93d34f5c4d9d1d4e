package rank

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestScriptThatCannotStartIsExplained(t *testing.T) {
	script := t.TempDir() + "/job"
	for text, want := range map[string]string{
		"no\x00program":            "exec format error",
		"#!/bin/sh\r\necho\r\n":    "Windows line endings",
		"#! /old/env/python -u\n1": `its interpreter "/old/env/python": no such file`,
	} {
		require.NoError(t, os.WriteFile(script, []byte(text), 0o755))
		assert.ErrorContains(t, Failed(script, exec.Command(script).Run()), want)
	}
}
