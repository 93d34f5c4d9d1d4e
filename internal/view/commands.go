package view

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// commands is the directory of job.Relocation.CommandsDir for one environment. It has a stand-in for each program in
// the environment's bin that would leave the snapshot: a script whose #! line names the ordinary path, or a venv's
// link to its base. A stand-in runs that program with the interpreter under the prefix, as a rank's own command is run.
type commands struct {
	madeDir
	prefix string
	env    job.Environment
}

const longestFirstLines = 8 << 10

// standIn is for a shell. Python takes that part for a string, so `python $(which NAME)` works too.
const standIn = `#!/bin/sh
''':'
exec %s "$@"
'''
import runpy; runpy.run_path(%q, run_name="__main__")
`

func (c commands) Lookup(ctx context.Context, name string) (Node, error) {
	bin, python := c.env.Real+"/bin", c.prefix
	if c.env.HasBase {
		python += job.ScriptsDir
	}
	file, err := Resolve(ctx, c.Node, bin+"/"+name)
	if item.IsRefusal(err) || err == nil && (!file.Entry().IsFile() || file.Entry().Mode&0o111 == 0) {
		return nil, item.ErrMissing // so the search goes on to bin itself
	} else if err != nil {
		return nil, err
	}
	head := make([]byte, min(file.Entry().Size, longestFirstLines))
	if err := file.ReadAt(ctx, head, 0); err != nil {
		return nil, err
	}
	command, script := []string{python + c.env.Path + "/bin/" + name}, c.prefix+bin+"/"+name
	switch interpreter, option := job.InterpreterOf(string(head)); {
	case filepath.Dir(interpreter) == bin, filepath.Dir(interpreter) == c.env.Path+"/bin":
		command = slices.Concat([]string{python + interpreter}, strings.Fields(option), []string{script})
	case interpreter != "" || !c.env.HasBase || !strings.HasPrefix(name, "python"):
		return nil, item.ErrMissing
	}
	text := fmt.Sprintf(standIn, shellescape.QuoteCommand(command), script)
	e := file.Entry()
	e.Size, e.Nlink, e.Ino = int64(len(text)), 1, madeInode(text)
	return made{c.Node, e, text}, nil
}
