package submit

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
)

// pbs keeps the mark in a job's Submit_arguments, which is the command line of its qsub.
type pbs struct{}

// pbsEnding follows a job's ID in its name.
const pbsEnding = ".pbs"

var (
	// arrayIndex is in the ID of an array's task, such as 12[3].server.
	arrayIndex = regexp.MustCompile(`\[\d+\]`)
	// pbsID is the line that qsub prints.
	pbsID = regexp.MustCompile(`(?m)^(\d+(\[\])?(\.[\w.:@-]+)?)\n`)
	// pbsForgot matches what qstat says of a job that has ended.
	pbsForgot = regexp.MustCompile(`Unknown Job Id|Job has finished`)
	pbsOutput = regexp.MustCompile(`.\.[oe]\d+(\.\d+)?$`)
	// interactive matches the option with which qsub needs the terminal for its output.
	interactive = regexp.MustCompile(`^-[fhVXz]*I[fhVXz]*$`)
)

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

// namesOf goes by what qsub has printed, since a job that is routed to another server is never listed.
func (pbs) namesOf(_ context.Context, _, printed string) ([]string, error) {
	match := pbsID.FindStringSubmatch(printed)
	if match == nil {
		return nil, errors.New("qsub has printed no ID")
	}
	return []string{match[1] + pbsEnding}, nil
}

// fateOf asks by the job's ID, which leads to whichever server has it now.
func (pbs) fateOf(ctx context.Context, _, name string) fate {
	id, hasID := strings.CutSuffix(name, pbsEnding)
	if !hasID {
		return nameless
	}
	if _, err := ask(ctx, "qstat", "-f", "-w", id); err != nil && pbsForgot.MatchString(err.Error()) {
		return ended
	}
	return mayRunYet
}

func (pbs) own(ctx context.Context) (j listed, err error) {
	if j.id = nearest("PBS_JOBID"); j.id != "" {
		j.text, err = ask(ctx, "qstat", "-f", "-w", arrayIndex.ReplaceAllString(j.id, "[]"))
	}
	return j, err
}

func (pbs) outputs(context.Context) (*regexp.Regexp, []string) { return pbsOutput, nil }

func (pbs) onNodes() (daemon, variable string) { return "pbs_mom", "PBS_JOBID" }

func (p pbs) runningOn(ctx context.Context, host string) (here []listed, _ error) {
	jobs, err := p.jobs(ctx)
	onHost := regexp.MustCompile(`exec_host = (.*\+)?` + regexp.QuoteMeta(host) + `[./]`)
	for text := range strings.SplitSeq(jobs, "Job Id: ") {
		if id, _, _ := strings.Cut(text, "\n"); onHost.MatchString(text) {
			here = append(here, listed{id: id, text: text})
		}
	}
	return here, err
}
