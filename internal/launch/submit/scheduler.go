package submit

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A scheduler marks jobs, and tells of them.
type scheduler interface {
	// marked returns the user's command, with what puts mark on its job.
	marked(ctx context.Context, command []string, mark string) (*exec.Cmd, error)
	// cluster returns a text that differs from that of any other cluster which may share the user's files.
	cluster(ctx context.Context) (string, error)
	// jobs returns a text with the marks and names of all of the user's jobs that may yet run.
	jobs(ctx context.Context) (string, error)
	// namesIn returns the names of the job whose mark ends in record, from such a text. It fails if there is none.
	namesIn(jobs, record string) ([]string, error)
	// own returns a text with any mark of the job that this process is in, and that job's name if its mark can be lost.
	own(ctx context.Context) (text, name string, _ error)
}

func schedulerOf(command []string) (scheduler, error) {
	switch program := filepath.Base(command[0]); {
	case program == "sbatch":
		return slurm{}, nil
	case program == "qsub":
		return pbs{}, nil
	case program == "flux" && len(command) > 1 && command[1] == "batch":
		return flux{}, nil
	}
	return nil, errors.New("the command must begin with sbatch, qsub or flux batch, as in: treecache submit -- sbatch job.sh")
}

// markPattern finds a mark, which has no character that a scheduler would quote.
var markPattern = regexp.MustCompile(`treecache:(/[\w/%+.~-]*\` + recordEnding + `)`)

func markFor(record string) string {
	return "treecache:" + strings.ReplaceAll(url.QueryEscape(record), "%2F", "/")
}

// recordIn returns the path in the last mark that text has, or "".
func recordIn(text string) (record string) {
	for _, match := range markPattern.FindAllStringSubmatch(text, -1) {
		record, _ = url.QueryUnescape(match[1])
	}
	return record
}

// fixedMarks is a part of each scheduler whose marks nobody can change. Its jobs need no name but the mark.
type fixedMarks struct{}

func (fixedMarks) namesIn(jobs, record string) ([]string, error) {
	if !strings.Contains(jobs, record) {
		return nil, errors.New("the job is not listed")
	}
	return []string{record + ".queued"}, nil
}

// withOptions returns a command that has options inserted after its first few words.
func withOptions(ctx context.Context, command []string, after int, options ...string) *exec.Cmd {
	c := exec.CommandContext(ctx, command[0], slices.Concat(command[1:after], options, command[after:])...)
	c.Stdin = os.Stdin
	return c
}

// ask returns the output of a scheduler's command. Variables of the user's could hide jobs from squeue, or change how it writes a time.
func ask(ctx context.Context, command ...string) (string, error) {
	c := exec.CommandContext(ctx, "/usr/bin/env", command...)
	c.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, "SQUEUE_") })
	c.Env = append(c.Env, "SLURM_TIME_FORMAT=%s", "PATH="+nearest("PATH"))
	out, err := c.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %w: %s", command[0], err, strings.TrimSpace(string(exit.Stderr)))
	}
	return string(out), err
}
