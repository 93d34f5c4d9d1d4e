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
	"time"

	"kestrel.example/treecache/internal/sys/timed"
)

// A scheduler marks jobs, and tells of them.
type scheduler interface {
	// marked returns the user's command, with what puts mark on its job.
	marked(ctx context.Context, command []string, mark string) (*exec.Cmd, error)
	// cluster returns a text that differs from that of any other cluster which may share the user's files.
	cluster(ctx context.Context) (string, error)
	// jobs returns a text with the marks of the user's jobs that may yet run.
	jobs(ctx context.Context) (string, error)
	// namesOf returns the names of the job whose mark ends in record, and whose submission has printed that much. It fails if there is none.
	namesOf(ctx context.Context, record, printed string) ([]string, error)
	// fateOf tells of the job with such a name, whose mark is not in jobs.
	fateOf(ctx context.Context, jobs, name string) fate
	// own returns the job that this process is in, if any.
	own(ctx context.Context) (listed, error)
	// outputs returns a pattern for the default names of jobs' output, and the files that it knows running jobs to write.
	outputs(ctx context.Context) (usual *regexp.Regexp, open []string)
}

// A nodeScheduler is one whose jobs reach their other nodes by ssh too.
type nodeScheduler interface {
	scheduler
	// onNodes names the daemon that each node has, and the variable with a job's ID.
	onNodes() (daemon, variable string)
	// runningOn returns the user's jobs on a host.
	runningOn(ctx context.Context, host string) ([]listed, error)
}

// A listed is what a scheduler says of one job.
type listed struct {
	id string
	// text has any mark. name is the job's, if it may have lost one.
	text, name string
}

// A fate is what has become of a job. Of two, the greater keeps its record.
type fate int

const (
	nameless fate = iota // the name is not one that the scheduler can be asked about
	ended                // it says that it does not know the job, or cannot run it again
	mayRunYet
)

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

// withOptions returns a command that has options inserted after its first few words.
func withOptions(ctx context.Context, command []string, after int, options ...string) *exec.Cmd {
	c := exec.CommandContext(ctx, command[0], slices.Concat(command[1:after], options, command[after:])...)
	c.Stdin = os.Stdin
	return c
}

// errSilent matches the error of a scheduler's command that works here, but has had no answer.
var errSilent = errors.New("the scheduler does not answer")

// untilAnswered puts a question again for as long as the scheduler is silent.
func untilAnswered[T any](ctx context.Context, question func(context.Context) (T, error)) (T, error) {
	for {
		answer, err := question(ctx)
		if !errors.Is(err, errSilent) || timed.Sleep(ctx, time.Second) != nil {
			return answer, err
		}
	}
}

// ask returns the output of a scheduler's command. Variables of the user's could hide jobs from squeue, or change how it writes a time.
func ask(ctx context.Context, command ...string) (string, error) {
	c := exec.CommandContext(ctx, "/usr/bin/env", command...)
	c.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, "SQUEUE_") })
	c.Env = append(c.Env, "SLURM_TIME_FORMAT=%s", "PATH="+nearest("PATH"))
	c.WaitDelay = time.Second
	out, err := c.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %s: %s", command[0], exit.String(), strings.TrimSpace(string(exit.Stderr))) // as text, or it would pass for the user's command's
	}
	return string(out), err
}
