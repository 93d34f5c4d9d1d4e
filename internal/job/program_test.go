package job

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestInterpreterLinesAreReadAsInstallersWriteThem(t *testing.T) {
	const stub = "#!/bin/sh\n'''exec' "
	for head, want := range map[string][2]string{
		"#!/env/bin/python3.12\nimport x":                     {"/env/bin/python3.12", ""},
		"#! /env/bin/python -sE \n":                           {"/env/bin/python", "-sE"},
		"#!/usr/bin/env python3\n":                            {"/usr/bin/env", "python3"},
		stub + `/long/bin/python "$0" "$@"` + "\n":            {"/long/bin/python", ""},
		stub + `"/my env/bin/python" "$0" "$@" #'''` + "\n":   {"/my env/bin/python", ""},
		stub + `'/my env/bin/python' "$0" "$@"` + "\n":        {"/my env/bin/python", ""},
		"#!/bin/sh\nexec /env/bin/python\n":                   {"/bin/sh", ""},
		"#!/bin/sh /spack/bin/sbang\n#!/long/bin/python -u\n": {"/long/bin/python", "-u"},
		"#!/bin/sh /spack/bin/sbang\n#!/long/bin/perl -w\n":   {"/long/bin/perl", "-x"},
		"#!/usr/bin/env sbang\n--!/long/bin/lua\n":            {"/long/bin/lua", ""},
		"#!/usr/bin/env -S python -u\n":                       {},
		"#!/env/bin/python\r\n":                               {},
	} {
		path, argument := InterpreterOf(head)
		assert.Equal(t, want, [2]string{path, argument}, head)
	}
}

func TestOnlyAnInterpretersScriptIsTakenForOne(t *testing.T) {
	for line, want := range map[string]string{
		"python -X dev -W error train out.py":                   "train",
		"python -O train out.txt":                               "train",
		"python -s train.py":                                    "train.py",
		"python - out.txt":                                      "",
		"python -m lab.train --config params.py":                "",
		"python -m mpi4py train.py":                             "train.py",
		"python -m torch.distributed.run --standalone train.py": "train.py",
		"python -m torch.distributed.run -m lab.train a.py":     "",
		"python -m coverage run train.py":                       "train.py",
		"torchrun --nnodes 2 train.py a.py":                     "train.py",
		"torchrun --nnodes 2 train a.py":                        "",
		"torchrun --no-python ./solve a.py":                     "",
		"accelerate launch --config_file a.yaml train.py":       "train.py",
		"bash -eo pipefail run out.sh":                          "run",
		"bash --norc run out.txt":                               "run",
		"bash --rcfile rc.sh run":                               "run",
		"bash - run.sh":                                         "run.sh",
		"python -m trace --count train.py":                      "train.py",
		"bash -s out.txt":                                       "",
		"perl -w fix.pl a.py":                                   "fix.pl",
		"perl -pi -e s/a/b/ a.py":                               "",
		"julia -t 4 run.jl":                                     "run.jl",
	} {
		command, got := strings.Fields(line), ""
		if script, _ := operand(command); script > 0 {
			got = command[script]
		}
		assert.Equal(t, want, got, line)
	}
}
