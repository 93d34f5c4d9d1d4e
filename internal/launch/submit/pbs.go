package submit

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"regexp"
)

// pbs keeps the mark in a job's Submit_arguments, which is the command line of its qsub.
type pbs struct{ fixedMarks }

// arrayIndex is in the ID of an array's task, such as 12[3].server.
var arrayIndex = regexp.MustCompile(`\[\d+\]`)

// marked gives the mark as a prefix of directives, and then the true prefix, which wins.
// Any other option, such as -v, would hide the script's own directive of that name.
func (pbs) marked(ctx context.Context, command []string, mark string) (*exec.Cmd, error) {
	return withOptions(ctx, command, 1, "-C", mark, "-C", cmp.Or(os.Getenv("PBS_DPREFIX"), "#PBS")), nil
}

// cluster is the server's name, which begins the first line.
func (pbs) cluster(ctx context.Context) (string, error) {
	return ask(ctx, "sh", "-ec", `server=$(qstat -B -f); echo "$server" | head -n 1`)
}

func (pbs) jobs(ctx context.Context) (string, error) {
	return ask(ctx, "sh", "-ec", `jobs=$(qselect -u "$(id -un)"); set -f; [ -z "$jobs" ] || qstat -f -w $jobs`)
}

func (pbs) own(ctx context.Context) (text, name string, err error) {
	if id := nearest("PBS_JOBID"); id != "" {
		text, err = ask(ctx, "qstat", "-f", "-w", arrayIndex.ReplaceAllString(id, "[]"))
	}
	return text, "", err
}
