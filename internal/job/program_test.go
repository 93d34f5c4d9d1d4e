package job

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestInterpreterLinesAreReadAsInstallersWriteThem(t *testing.T) {
	const stub = "#!/bin/sh\n'''exec' "
	for head, want := range map[string][2]string{
		"#!/env/bin/python3.12\nimport x":                   {"/env/bin/python3.12", ""},
		"#! /env/bin/python -sE \n":                         {"/env/bin/python", "-sE"},
		"#!/usr/bin/env python3\n":                          {"/usr/bin/env", "python3"},
		stub + `/long/bin/python "$0" "$@"` + "\n":          {"/long/bin/python", ""},
		stub + `"/my env/bin/python" "$0" "$@" #'''` + "\n": {"/my env/bin/python", ""},
		stub + `'/my env/bin/python' "$0" "$@"` + "\n":      {"/my env/bin/python", ""},
		"#!/bin/sh\nexec /env/bin/python\n":                 {"/bin/sh", ""},
		"#!/usr/bin/env -S python -u\n":                     {},
		"#!/env/bin/python\r\n":                             {},
	} {
		path, argument := InterpreterOf(head)
		assert.Equal(t, want, [2]string{path, argument}, head)
	}
}
