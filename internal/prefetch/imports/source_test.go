package imports

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/prefetch/pyc"
)

func TestOnlyImportsThatAreNotIndentedAreTakenFromSource(t *testing.T) {
	assert.Equal(t, []pyc.Import{
		{Module: "os"}, {Module: "scipy.stats"}, {Module: "sys"},
		{Module: "a.b", From: []string{"c", "e"}}, {Level: 2, From: []string{"up"}},
	}, inSource(`import os, scipy.stats as st  # import comment
x = 1; import sys
from a.b import (
    c as d,
    e,
)
important = True
if important:
    import lazy
from .. import up
`))
}

func TestACommandShowsItsImportsOnlyIfItRunsPython(t *testing.T) {
	for want, command := range map[*[]string][]string{
		{"torch", "a", "a.b"}: {"srun", "/env/bin/python3.12", "-I", "-c", "import torch; from a import b", "-m", "x"},
		{"pip.__main__"}:      {"python", "-m", "pip", "list"},
		new([]string):         {"python", "train.py", "-m", "model"},
		new([]string):         {"perl", "-c", "import x"},
		new([]string):         {"python", "-c"},
	} {
		assert.Equal(t, *want, OfCommand(command), command)
	}
}

func FuzzAnyTextGivesBoundedImports(f *testing.F) {
	f.Add("import a.b as c, d; from ..e import (f,\n g)\n")
	f.Fuzz(func(t *testing.T, text string) {
		found := inSource(text)
		assert.LessOrEqual(t, len(found), mostStatements*mostNames)
		for _, s := range found {
			assert.LessOrEqual(t, len(s.From), mostNames)
		}
	})
}
