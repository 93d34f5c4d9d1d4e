package software

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/root/storage"
)

func TestFind(t *testing.T) {
	const (
		conda = "conda/conda-meta/history conda/bin/python "
		site  = "conda/lib/python3.12/site-packages/"
	)
	// In each field @ is the top of shared storage. A file is NAME or NAME=CONTENT.
	for name, c := range map[string]struct{ files, environ, command, named, trees, tie string }{
		"conda goes by the prefix": {
			files: conda + "base/condabin/conda=#!@/base/bin/python", environ: "CONDA_PREFIX=@/conda PATH=@/conda/bin:@/base/condabin:/usr/bin:@/gone",
			trees: "conda base/condabin",
		},
		"an environment that only the command names": {files: conda, command: "srun @/conda/bin/python", trees: "conda"},
		"variables set by env":                       {files: "lib/m.py", command: "env PYTHONPATH=@/lib srun x", trees: "lib"},
		"conda's R is tied":                          {files: conda + "conda/lib/R/x", environ: "CONDA_PREFIX=@/conda", trees: "conda", tie: "conda/lib/R"},
		"Julia's depot stays writable": {
			files: conda + "conda/share/julia/x conda/lib/julia/x", environ: "CONDA_PREFIX=@/conda JULIA_DEPOT_PATH=@/conda/share/julia:",
			trees: "conda/bin conda/lib", tie: "conda/lib/julia",
		},
		"a venv on the machine's own Python": {files: "v/pyvenv.cfg=home=/usr/bin", environ: "VIRTUAL_ENV=@/v", trees: "v"},
		"a venv on a shared base": {
			files: conda + "v/pyvenv.cfg=home=@/conda/bin", environ: "VIRTUAL_ENV=@/v", trees: "v conda", tie: "v/pyvenv.cfg",
		},
		"an editable install of the working directory": {
			files: conda + site + "a.pth=@/work work/pkg/__init__.py work/figures/x", environ: "CONDA_PREFIX=@/conda", trees: "conda work/pkg", tie: "work",
		},
		"an editable install with a finder": {
			files: conda + site + "__editable___p_finder.py=MAPPING={'p':'@/repo/p'} repo/p/__init__.py", environ: "CONDA_PREFIX=@/conda",
			trees: "conda repo/p", tie: site + "__editable___p_finder.py",
		},
		"a project with output": {files: "repo/p/__init__.py repo/logs/x", environ: "PYTHONPATH=@/repo", trees: "repo/p", tie: "repo"},
		"a project that the command writes in": {
			files: "repo/p/__init__.py", environ: "PYTHONPATH=@/repo", command: "train --out=@/repo/new", trees: "repo/p", tie: "repo",
		},
		"an installation":          {files: "app/bin/x app/lib/y app/share/z", environ: "PATH=@/app/bin", trees: "app"},
		"bin beside other things":  {files: "me/bin/x me/lib/y me/thesis/z", environ: "PATH=@/me/bin", trees: "me/bin me/lib"},
		"bin at home":              {files: "home/.local/bin/x home/.local/share/z", environ: "HOME=@/home PATH=@/home/.local/bin", trees: "home/.local/bin"},
		"the working directory":    {files: "work/x", environ: "PATH=@/work LD_LIBRARY_PATH=@/work PYTHONPATH=@/work"},
		"a script that names home": {files: "app/bin/x=#!/bin/sh\n@/app/lib/y app/lib/y", environ: "PATH=@/app/bin", trees: "app", tie: "app/bin/x"},
		"a job script that names the environment": {
			files: conda + "work/go.sh=@/conda/bin/python", environ: "CONDA_PREFIX=@/conda", command: "srun go.sh", trees: "conda", tie: "go.sh",
		},
		"a command that makes a venv": {files: conda, environ: "CONDA_PREFIX=@/conda", command: "python -m venv new", trees: "conda", tie: "the command"},
		"a script that builds an extension": {
			files: conda + "work/t.py=import\ttorch.utils.cpp_extension", environ: "CONDA_PREFIX=@/conda", command: "srun python t.py", trees: "conda", tie: "t.py",
		},
		"a named tree that the job works in": {files: "work/app/x work/out/y", named: "@/work", trees: "work/app", tie: "work"},
		"a tree that no search path reaches": {files: "app/x", named: "@/app", trees: "app", tie: "app"},
	} {
		t.Run(name, func(t *testing.T) {
			top, err := filepath.EvalSymlinks(t.TempDir())
			require.NoError(t, err)
			words := func(text string) []string {
				return strings.FieldsFunc(strings.ReplaceAll(text, "@", top), func(r rune) bool { return r == ' ' })
			}
			for _, file := range words(c.files) {
				name, content, _ := strings.Cut(file, "=")
				require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(top, name)), 0o755))
				require.NoError(t, os.WriteFile(filepath.Join(top, name), []byte(content), 0o755))
			}
			files := storage.NewPlanner(storage.Config{})
			defer files.Close()
			found := Find(Search{
				Files:   files,
				Command: words(c.command), Environ: words(c.environ), Named: words(c.named), WorkDir: top + "/work",
				Shared: func(p string) bool { return job.Within(p, top) },
			})
			assert.Equal(t, c.trees, strings.ReplaceAll(strings.Join(found.Trees, " "), top+"/", ""))
			assert.Equal(t, c.tie, strings.TrimPrefix(found.Tie, top+"/"))
		})
	}
}
