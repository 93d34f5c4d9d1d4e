package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/site/helper"
	"kestrel.example/treecache/internal/status"
)

// heldCommand follows "treecache site" in the command that answers for a numberedJob on one of its hosts.
const heldCommand = "held"

func init() {
	siteCommand.AddCommand(&cobra.Command{
		Use: heldCommand + " JOB QUESTION", Hidden: true, Args: takes(2),
		RunE: func(c *cobra.Command, args []string) error {
			answer, err := numberedJob(args[0]).askHere(c.Context(), args[1])
			if err == nil {
				_, err = os.Stdout.Write(answer)
			}
			return err
		},
	})
}

// A numberedJob is one that the scheduler knows by that name, at a centre that has installed treecache.
type numberedJob string

func (j numberedJob) Summary(ctx context.Context) (s status.Summary, err error) {
	err = j.ask(ctx, launch.SummaryCommand, &s)
	s.Owner.Job = string(j) // a site starts a job's nodes without the scheduler's variables
	return s, err
}

func (j numberedJob) Status(ctx context.Context) (s status.Job, err error) {
	err = j.ask(ctx, launch.StatusCommand, &s)
	return s, err
}

var errNotHere = errors.New("it does not have its nodes to itself, so only --dir can name its cache")

func (j numberedJob) ask(ctx context.Context, question string, answer any) error {
	if _, err := os.Stat(helper.ConfigFile); err != nil {
		return fmt.Errorf("only a centre's installation knows jobs by number, so give --dir: %w", err)
	}
	text, err := j.askHere(ctx, question)
	if errors.Is(err, errNotHere) {
		text, err = j.askHosts(ctx, question)
	}
	if err != nil {
		return fmt.Errorf("job %q: %w", j, err)
	}
	return json.Unmarshal(text, answer)
}

func (j numberedJob) command(question string) []string {
	return []string{helper.Program, siteCommand.Name(), heldCommand, "--", string(j), question}
}

func (j numberedJob) askHere(ctx context.Context, question string) ([]byte, error) {
	switch owner, isHere := helper.OwnerOf(string(j)); {
	case !isHere:
		return nil, errNotHere
	case int(owner.UID) == os.Getuid():
		return launch.AskNewest(ctx, question)
	case os.Getuid() == 0:
		argv := owner.AsUser(j.command(question)...)
		c := exec.CommandContext(ctx, argv[0], argv[1:]...)
		c.Dir, c.SysProcAttr = "/", &syscall.SysProcAttr{Setsid: true} // the user must not get at root's terminal
		return launch.OutputOf(c, io.Discard)
	}
	return nil, errors.New("it is another user's")
}

// askHosts returns the first answer from the job's first, last and middle host. Each is asked when the one before has failed or is slow.
func (j numberedJob) askHosts(ctx context.Context, question string) (_ []byte, first error) {
	const slow, limit = 3 * time.Second, time.Minute
	id, names, err := hosts.FindSlurmJob(ctx, string(j))
	if err != nil {
		return nil, err
	}
	flags, c := unflaggedLaunch()
	if err := cmp.Or(applySiteDefaults(c), flags.check()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	var shells sync.WaitGroup
	defer shells.Wait()
	defer cancel()
	type reply struct {
		text []byte
		err  error
	}
	left := []string{names[0], names[len(names)-1], names[len(names)/2]}[:min(3, len(names))]
	replies := make(chan reply, len(left))
	for unanswered := len(left); unanswered > 0; {
		if len(left) > 0 {
			host := left[0]
			shells.Go(func() {
				text, err := numberedJob(id).askHost(ctx, flags.remoteWords(), host, question)
				replies <- reply{text, err}
			})
			left = left[1:]
		}
		select {
		case r := <-replies:
			if r.err == nil {
				return r.text, nil
			}
			first, unanswered = cmp.Or(first, r.err), unanswered-1
		case <-time.After(slow):
		}
	}
	return nil, first
}

func (j numberedJob) askHost(ctx context.Context, shell []string, host, question string) ([]byte, error) {
	c := exec.CommandContext(ctx, shell[0], append(shell[1:], host, shellescape.QuoteCommand(j.command(question)))...)
	c.WaitDelay = time.Second
	var said bytes.Buffer
	text, err := launch.OutputOf(c, &said)
	if _, isShells := errors.AsType[*exec.ExitError](err); isShells {
		return nil, fmt.Errorf("ssh to %s failed (%q); try: srun --jobid=%s --overlap -N1 -n1 treecache status --job %[3]s", host, bytes.TrimSpace(said.Bytes()), j)
	} else if errors.Is(err, exec.ErrWaitDelay) { // a shared connection's master may keep the pipes
		err = nil
	}
	text = bytes.TrimSpace(text)
	return text[bytes.LastIndexByte(text, '\n')+1:], err // the user's shell may have greeted them
}
