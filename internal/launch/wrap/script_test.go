package wrap

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/launch/hosts"
)

func TestAScriptIsWhatStartsStepsItself(t *testing.T) {
	here := []hostlist.Host{{Name: "localhost"}}
	alone, inJob := hosts.Allocation{Hosts: here}, hosts.Allocation{Hosts: here, Slurm: &hosts.Slurm{}}
	for _, c := range []struct {
		on            hosts.Allocation
		command       string
		shell, script bool
	}{
		{alone, "", false, true},
		{alone, "./job.sh", true, false},
		{inJob, "./job.sh", true, true},
		{inJob, "python train.py", false, false},
		{inJob, "srun ./rank.sh", true, false},
		{inJob, ExecMark + " ./rank.sh", true, false},
		{inJob, "srun --no-such-option value app", false, true},
	} {
		assert.Equal(t, c.script, IsScript(c.on, strings.Fields(c.command), c.shell), "%q", c.command)
	}
}
