package job

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestASavedTreeIsFoundInAWordWhateverItsNameHolds(t *testing.T) {
	m := Relocation{Saved: []string{"/w/my data, v2"}, Except: []string{"/w/my data, v2/out dir"}}
	for _, want := range []string{
		"%/w/my data, v2", "a=%/w/my data, v2/x,%/w/my data, v2/y z", "/w/my data, v2/out dir/x", "/w/my data, v3", "/w/my %/w/my data, v2", "/", "/ /",
	} {
		assert.Equal(t, want, m.WithPrefix(strings.ReplaceAll(want, "%", ""), "/w", "%"))
	}
	assert.Equal(t, "%/w/my data, v2/x", m.WithPrefix("./my data, v2/x", "/w", "%"))
}

func TestOnlyTheUsersOwnVariablesAreTakenForRelativePaths(t *testing.T) {
	work := ResolvedAsFarAsItExists(t.TempDir())
	m := Relocation{Saved: []string{work + "/data"}, Trees: []Tree{{Path: work + "/data"}}}
	for setting, want := range map[string]string{"DATA=data": "data", "DATA=x,data/a": "data/a", "DATA=./data": "", "SLURM_JOB_NAME=data": "", "data=1": ""} {
		missed, _ := m.MissedBy([]string{"/bin/true"}, []string{setting}, Program{File: "/bin/true"}, work)
		assert.Equal(t, want, missed, setting)
	}
}
