package launch

import (
	"context"
	"os"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/job"
)

// variablesFile has the settings of the last srun that ran outside the job's hosts. Its task is hidden while it starts, and may be their only process.
const variablesFile = door.UserDir + "/variables"

// sendVariables writes that file on each host, unless the step has a cache already.
func (s hookedStep) sendVariables(ctx context.Context) {
	if own := ownSettings(s.srun.Environ); len(own) > 0 && job.Getenv(own, job.DirVariable) == "" && job.Getenv(s.srun.Environ, "SLURMD_NODENAME") == "" {
		_ = s.send(ctx, variablesFile, strings.Join(own, "\x00")) // shared nodes start no cache
	}
}

func sentVariables() []string {
	text, _ := os.ReadFile(variablesFile) // most jobs have none
	return strings.Split(string(text), "\x00")
}

func ownSettings(environ []string) []string {
	return slices.DeleteFunc(slices.Clone(environ), func(setting string) bool { return !strings.HasPrefix(setting, "TREECACHE_") })
}
