package rank

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

func TestWhichPathsGainThePrefix(t *testing.T) {
	dir := job.Dir(t.TempDir())
	top, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	const binary = "\x00"
	for file, text := range map[string]string{
		"/env/bin/python": binary, "/env/bin/pip": "#!@/env/bin/python\n", "/env/bin/R": "#!/bin/sh\n",
		"/env/bin/torchrun": "#!/bin/sh\n'''exec' @/env/bin/python \"$0\" \"$@\"\n", "/venv/bin/python": binary, "/tool/bin/solver": binary,
		"/work/train.py": "#!/usr/bin/env python\n", "/work/solve": binary, "/work/wrapper": "#!/bin/bash -e\n", "/work/direct": "#!@/venv/bin/python -u\n",
		"/work/bin/python": binary, "/work/bin/mine": "#!/usr/bin/env python\n",
	} {
		for _, file := range []string{top + file, dir.Mount() + top + file} {
			require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o755))
			require.NoError(t, os.WriteFile(file, []byte(strings.Replace(text, "@/", top+"/", 1)), 0o755))
		}
	}
	for link, target := range map[string]string{"/env/bin/built": "../../work/solve", "/env/bin/own": "../../work/train.py"} {
		require.NoError(t, os.Symlink(target, dir.Mount()+top+link))
	}
	t.Chdir(top + "/work")
	require.NoError(t, os.Mkdir(dir.Mount()+job.RankDir, 0o700))
	environments := []job.Environment{
		{Path: top + "/env", Dirs: []string{top + "/env"}, Settings: []string{"CONF={treecache}/c"}},
		{Path: top + "/venv", Dirs: []string{top + "/venv", top + "/env"}, HasBase: true},
	}
	noFlag := job.Relocation{Environments: environments}
	users := job.Relocation{Environments: []job.Environment{{Path: top + "/env", Dirs: []string{top + "/env"}, Settings: []string{"PYTHONUSERBASE={treecache}/u"}}}}
	project := job.Relocation{Environments: []job.Environment{{Path: top + "/work", Real: top + "/work", Dirs: []string{top + "/work/bin"}}}}
	saved := job.Relocation{Frozen: true, Saved: []string{top + "/work"}, Trees: []job.Tree{{Path: top + "/work", Kind: job.Project}}}
	input := job.Relocation{Frozen: true, Saved: []string{top + "/tool"}, Trees: []job.Tree{{Path: top + "/tool"}}}
	named := job.Relocation{Environments: environments, Frozen: true, Except: []string{top + "/tool/out"}, Trees: []job.Tree{
		{Path: top + "/tool", Kind: job.Named}, {Path: top + "/work", Kind: job.Project},
	}}
	// % is the prefix, @ the top of storage, and /S and R the directories that the mount adds.
	short := strings.NewReplacer(dir.Mount()+job.RankDir, "R", dir.Mount(), "%", top, "@", job.ScriptsDir, "/S", " PIP_USER=0", "")
	long := strings.NewReplacer("%", dir.Mount(), "@", top, "/S", job.ScriptsDir)
	const conda, modules = "PATH=@/env/bin:/usr/bin", "PATH=@/tool/bin:/usr/bin"
	for _, c := range []struct {
		relocation             job.Relocation
		environ, command, want string
	}{
		{noFlag, conda + " PYTHONPATH=@/env/x ROOT=@/env", "python train.py @/env/c", conda + " PYTHONPATH=@/env/x ROOT=@/env CONF=%/c %@/env/bin/python train.py @/env/c"},
		{noFlag, conda + " CONF=", "timeout -s KILL 9 env -u X Y=1 python", conda + " CONF= timeout -s KILL 9 env -u X Y=1 %@/env/bin/python"},
		{noFlag, conda, "env PATH=@/venv/bin python", conda + " env PATH=@/venv/bin %/S@/venv/bin/python"},
		{noFlag, conda, "../venv/bin/python", conda + " %/S@/venv/bin/python"},
		{noFlag, conda, "%@/venv/bin/python", conda + " %/S@/venv/bin/python"},
		{noFlag, conda + " CONF=", "torchrun train.py", conda + " CONF= %@/env/bin/python %@/env/bin/torchrun train.py"},
		{noFlag, conda + " CONF=", "./train.py a", conda + " CONF= %@/env/bin/python ./train.py a"},
		{noFlag, conda, "./direct a", conda + " %/S@/venv/bin/python -u ./direct a"},
		{noFlag, conda + " CONF=", "own", conda + " CONF= %@/env/bin/python @/env/bin/own"},
		{noFlag, conda + " CONF=", "built", ""},
		{project, "PATH=@/work/bin", "bin/mine", "PATH=@/work/bin %@/work/bin/python bin/mine"},
		{noFlag, conda, "env -i python", ""},
		{noFlag, conda, "env -C /tmp ../env/bin/python", ""},
		{noFlag, conda, "./wrapper python", ""},
		{noFlag, conda, "R", ""},
		{noFlag, conda, "pip install x", ""},
		{noFlag, conda, "python -Im pip install x", ""},
		{noFlag, conda, "python -mvenv new", ""},
		{noFlag, conda + " " + OnStorageVariable + "=@/env", "python", ""},
		{noFlag, modules, "solver", ""},
		{users, conda, "python", conda + " PYTHONUSERBASE=%/u %@/env/bin/python"},
		{users, conda + " " + OnStorageVariable + "=/u", "python", conda + " " + OnStorageVariable + "=/u %@/env/bin/python"},
		{job.Relocation{InPlace: []string{"/p"}}, "A=1", "solver", "A=1 GIT_DISCOVERY_ACROSS_FILESYSTEM=1 solver"},

		{named, modules + " LD_LIBRARY_PATH=/x::@/tool/lib:@/tool/out ROOT=@/tool", "solver @/tool/c",
			"PATH=R:%@/tool/bin:/usr/bin LD_LIBRARY_PATH=/x::%@/tool/lib:@/tool/out ROOT=@/tool %@/tool/bin/solver @/tool/c"},
		{named, modules + " PYTHONPATH=@/work/src:src", "./wrapper", "PATH=R:@/tool/bin:/usr/bin PYTHONPATH=%@/work/src:src %@/work/wrapper"},
		{named, "PATH=%@/tool/bin:/usr/bin", "sh -c solver", "PATH=R:@/tool/bin:/usr/bin sh -c solver"},
		{named, "CONF=", "../env/bin/python -X dev train.py @/work/out train.py", "CONF= %@/env/bin/python -X dev %@/work/train.py @/work/out train.py"},
		{named, "CONF=", "../env/bin/python -c pass train.py", "CONF= %@/env/bin/python -c pass train.py"},
		{named, "CONF=", "../env/bin/python made-later.py", "CONF= %@/env/bin/python made-later.py"},
		{saved, "PYTHONPATH=src:../tool", "./solve", "PYTHONPATH=%@/work/src:../tool %@/work/solve"},
		{saved, "A=./bin", "./solve ./train.py ../work/bin", "A=./bin %@/work/solve ./train.py ../work/bin"},
		{input, "A=../tool", "./solve ../tool/ --in=./../tool/bin/. ../tool/new ../env tool", "A=%@/tool ./solve %@/tool/ --in=%@/tool/bin/. %@/tool/new ../env tool"},
		{input, "A=", "./solve --in=../tool/*.txt @/tool/a,@/tool/b -I@/tool --set=k=@/tool/a", "A= ./solve --in=%@/tool/*.txt %@/tool/a,%@/tool/b -I%@/tool --set=k=%@/tool/a"},
		{input, "A=", `./solve {"a":["@/tool"]} @/tool2 @/tool/../out /x@/tool ${P}@/tool`, `A= ./solve {"a":["%@/tool"]} @/tool2 @/tool/../out /x@/tool ${P}@/tool`},
		{input, "DATA=@/tool/a PWD=@/tool", "./wrapper", "DATA=@/tool/a PWD=@/tool ./wrapper"},
		{input, "A=@/tool:@/tool/b B=:@/x,@/tool C=file://@/tool/c D=http:/@/tool", "./solve", "A=%@/tool:%@/tool/b B=:@/x,%@/tool C=file://%@/tool/c D=http:/@/tool ./solve"},
		{named, "LD_PRELOAD=libm.so:@/work/solve:@/tool/bin/solver", "./solve", "LD_PRELOAD=libm.so:%@/work/solve:%@/tool/bin/solver %@/work/solve"},
		{named, "CONF=", "./solve train.py", "CONF= %@/work/solve train.py"},
		{named, "HOME=@/tool", "./solve", "HOME=@/tool PYTHONUSERBASE=%@/tool/.local %@/work/solve"},
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir.Mount(), job.RankDir, job.RelocationFile), []byte(c.relocation.RankFiles()[job.RelocationFile]), 0o600))
		command, environ, _, err := relocate(dir, strings.Fields(long.Replace(c.command)), strings.Fields(long.Replace(c.environ)))
		require.NoError(t, err)
		environ = slices.DeleteFunc(environ, func(s string) bool { return strings.HasPrefix(s, job.AddedVariable) })
		assert.Equal(t, cmp.Or(c.want, c.environ+" "+c.command), short.Replace(strings.Join(append(environ, command...), " ")))
	}
}
