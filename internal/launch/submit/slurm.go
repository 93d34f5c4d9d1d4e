package submit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
)

// slurm keeps the mark in a job's comment, after any of the user's own. A comment can be replaced later, so a job also has two names.
// One is its ID with the time of submission. A requeue resets that time, so the other is its ID with the session that submitted it.
type slurm struct{}

// slurmFormat has squeue print both names, the number of requeues and the comment. An array's tasks all have the array's names.
const slurmFormat = "--Format=ArrayJobID:@,SubmitTime: ,ArrayJobID:+,AllocSID: ,RestartCnt: ,Comment:"

var (
	// definedOption is a line of sbatch --verbose.
	definedOption = regexp.MustCompile(`(?m)^sbatch: ([\w-]+) *: (.*)$`)
	commentOption = regexp.MustCompile(`^--com(m|me|men|ment)?(=|$)`)
	clusterName   = regexp.MustCompile(`(?m)^ClusterName.*`)

	errUnmarked = errors.New("Slurm shows no job with treecache's mark in its comment, which your centre may have replaced. " + //nolint:staticcheck // a name
		"If a job was submitted, it will run live code: cancel it, or use `treecache snapshot save` and --snapshot")
)

// marked has sbatch itself say which options the command and its script give, in a trial that submits nothing.
func (slurm) marked(ctx context.Context, command []string, mark string) (*exec.Cmd, error) {
	var script []byte
	try := func(command []string) []byte {
		loud := slices.DeleteFunc(slices.Clone(command), func(word string) bool { return word == "--quiet" || word == "-Q" })
		trial := withOptions(ctx, loud, 1, "--test-only", "--verbose")
		trial.Stdin = bytes.NewReader(script)
		out, _ := trial.CombinedOutput() // it may fail for a job that could wait in the queue
		return out
	}
	if _, err := exec.LookPath(command[0]); err != nil {
		return nil, err
	}
	out, input := try(command), io.Reader(os.Stdin)
	if bytes.Contains(out, []byte("Batch script is empty")) { // so it is to come from the input
		script, _ = io.ReadAll(input)
		out, input = try(command), bytes.NewReader(script)
	}
	options := map[string]string{}
	for _, match := range definedOption.FindAllStringSubmatch(string(out), -1) {
		options[match[1]] = match[2]
	}
	switch {
	case bytes.Contains(out, []byte("--quiet (-Q)")) && !slices.ContainsFunc(command, commentOption.MatchString):
		// The script has that option, so sbatch shows none.
	case options["test-only"] == "":
		return nil, fmt.Errorf("nothing was submitted: %s", bytes.TrimSpace(out))
	case options["clusters"] != os.Getenv("SLURM_CLUSTERS"), strings.Contains(options["clusters"], ","):
		return nil, errors.New("to submit to another cluster, leave out --clusters, and set SLURM_CLUSTERS to that one cluster's name")
	}

	// A later --comment wins, and each part of a heterogeneous job may have one. Only sbatch can tell those from the script's arguments.
	marked := slices.Clone(command)
	for i := 1; i < len(command); i++ {
		if option := commentOption.FindString(command[i]); option == "" {
			continue
		} else if !strings.HasSuffix(option, "=") && i+1 < len(command) {
			i++
		}
		trial := slices.Clone(command)
		trial[i] += " " + mark
		if !bytes.Contains(try(trial), []byte(mark)) {
			continue
		}
		if strings.Contains(command[i], "\n") { // squeue would show the mark on another line
			return nil, errors.New("nothing was submitted: give --comment a single line")
		}
		marked[i] = trial[i]
	}
	c := withOptions(ctx, marked, 1, "--comment="+strings.TrimSpace(options["comment"]+" "+mark))
	c.Stdin = input
	return c, nil
}

func (slurm) cluster(ctx context.Context) (string, error) {
	config, err := ask(ctx, "scontrol", "show", "config")
	return strings.Join(strings.Fields(clusterName.FindString(config)), ""), err
}

// jobs includes those that have ended, since they can be requeued for as long as Slurm remembers them.
func (slurm) jobs(ctx context.Context) (string, error) {
	return ask(ctx, "squeue", "--noheader", "--all", "--states=all", fmt.Sprint("--user=", os.Getuid()), slurmFormat)
}

func (slurm) namesIn(jobs, record string) ([]string, error) {
	for line := range strings.Lines(jobs) {
		if words := strings.Fields(line); len(words) > 2 && strings.Contains(line, record) {
			return words[:2], nil
		}
	}
	return nil, errUnmarked
}

func (slurm) own(ctx context.Context) (text, name string, _ error) {
	id := nearest("SLURM_JOB_ID")
	if id == "" {
		return "", "", nil
	}
	// The ID of an array's last task also selects its other tasks.
	jobs, err := ask(ctx, "squeue", "--noheader", "--all", "--states=all", "--jobs="+id, strings.Replace(slurmFormat, "=", "=JobID: ,", 1))
	for line := range strings.Lines(jobs) {
		switch words := strings.Fields(line); {
		case len(words) < 4 || words[0] != id:
		case words[3] == "0":
			return line, words[1], nil
		default:
			return line, words[2], nil
		}
	}
	if err != nil && strings.Contains(err.Error(), "Invalid job id") { // the variable is left from a job that has ended
		err = nil
	}
	return "", "", err
}
