package job

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestASavedTreeIsFoundInAWordWhateverItsNameHolds(t *testing.T) {
	m := Relocation{Saved: []string{"/w/my data, v2"}, Except: []string{"/w/my data, v2/out dir"}, Trees: []Tree{{Path: "/w/my data, v2"}}}
	p := Program{File: "/bin/true"}
	for _, want := range []string{
		"%/w/my data, v2", "a=%/w/my data, v2/x,%/w/my data, v2/y z", "/w/my data, v2/out dir/x", "/w/my data, v3", "/w/my %/w/my data, v2", "/", "/ /",
	} {
		assert.Equal(t, want, m.WithPrefix(strings.ReplaceAll(want, "%", ""), "/w", "%", p))
	}
	assert.Equal(t, "%/w/my data, v2/x", m.WithPrefix("./my data, v2/x", "/w", "%", p))
}

func TestOnlyTheUsersOwnVariablesAreTakenForRelativePaths(t *testing.T) {
	work := ResolvedAsFarAsItExists(t.TempDir())
	m := Relocation{Saved: []string{work + "/data"}, Trees: []Tree{{Path: work + "/data"}}}
	for setting, want := range map[string]string{"DATA=data": "data", "DATA=x,data/a": "data/a", "DATA=./data": "", "SLURM_JOB_NAME=data": "", "data=1": ""} {
		missed, _ := m.MissedBy([]string{"/bin/true"}, []string{setting}, Program{File: "/bin/true"}, work)
		assert.Equal(t, want, missed, setting)
	}
}

func TestWhatMayBeANameBesideASavedTreeGainsNoPrefixAndIsRefused(t *testing.T) {
	m, p := Relocation{Saved: []string{"/w/data"}, Trees: []Tree{{Path: "/w/data"}}}, Program{File: "/bin/true"}
	for _, want := range []string{
		"/w/data,lr=0.1.txt", "--out=/w/data (results).txt", "/w/data - copy", "/w/data's.txt", "/w/data:0.7", "./data,2/out",
		"%/w/data", "%/w/data/,x", "%/w/data/a,x", "%/w/data,/x", "%/w/data:", "-DA=%/w/data -DB=x", `{"a":["%/w/data"], "b":1}`, "(%/w/data) ",
	} {
		word := strings.ReplaceAll(want, "%", "")
		assert.Equal(t, want, m.WithPrefix(word, "/w", "%", p))
		missed, _ := m.MissedBy([]string{p.File, word}, nil, p, "/w")
		assert.Equal(t, word == want, missed != "", word)
	}
}

func TestAPatternForAnyDirectoryIsRefusedOnlyIfItMatchesInASavedTree(t *testing.T) {
	work := ResolvedAsFarAsItExists(t.TempDir())
	m := Relocation{Saved: []string{work + "/data", work + "/.venv"}}
	for _, file := range []string{"data/a.txt", ".venv/a.cfg"} {
		require.NoError(t, os.Mkdir(work+"/"+strings.Split(file, "/")[0], 0o700))
		require.NoError(t, os.WriteFile(work+"/"+file, nil, 0o600))
	}
	for pattern, refused := range map[string]bool{
		"*/*.jpg": false, ".*/bias": false, "**/*.tmp": false, "./*/a/*.jpg": false, "*/*.cfg": false,
		"*/*.txt": true, ".*/*.cfg": true, "./*": true, "d*/*.jpg": true,
	} {
		missed, _ := m.MissedBy([]string{"/bin/true", pattern}, nil, Program{File: "/bin/true"}, work)
		assert.Equal(t, refused, missed != "", pattern)
	}
}

func TestAShellThatEntersThePrefixMayNameASavedTreeFromThere(t *testing.T) {
	m := Relocation{Saved: []string{"/w/data"}, Trees: []Tree{{Path: "/w/data"}}}
	for line, want := range map[string]string{
		"cd {treecache}/w && cat ./data/f": "", `cd "$TREECACHE_PREFIX/w"; cat ./data/f`: "", "cd {treecache}/w && cat /w/data/f": "/w/data/f", "cat ./data/f": "./data/f",
		"(cd {treecache}/w && ls); cat ./data/f": "./data/f", "cat ./data/f; cd {treecache}/w": "./data/f", "cd {treecache}/w; cd -; cat ./data/f": "./data/f",
	} {
		missed, _ := m.MissedBy([]string{"sh", "-c", line}, nil, Program{File: "/bin/sh", Shell: true}, "/w")
		assert.Equal(t, want, missed, line)
	}
}

func TestATildeAURLOrJSONThatLeadsIntoASavedTreeIsRefused(t *testing.T) {
	t.Setenv("HOME", "/w")
	m := Relocation{Saved: []string{"/w/data"}, Trees: []Tree{{Path: "/w/data"}}}
	for word, refused := range map[string]bool{
		"--data=~/data/f": true, "a,~/data": true, "sqlite:////w/data/f": true, `--set={"train":["data/f"]}`: true,
		"--out=~/data2/f": false, "sqlite:///{treecache}/w/data/f": false, "file:///w/data/f": false, "s3://w/data/f": false,
		`{"name":"data","in":"/w/data/f","url":"s3://data/f"}`: false, `join(top,"data/f")`: false,
	} {
		missed, _ := m.MissedBy([]string{"/bin/true", word}, nil, Program{File: "/bin/true"}, "/w")
		assert.Equal(t, refused, missed != "", word)
	}
}
