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
	"strings"
	"syscall"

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
		text, err = j.askFirstHost(ctx, question)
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

func (j numberedJob) askFirstHost(ctx context.Context, question string) ([]byte, error) {
	id, host, err := hosts.FindSlurmJob(ctx, string(j))
	if err != nil {
		return nil, err
	}
	flags, c := unflaggedLaunch()
	if err := cmp.Or(applySiteDefaults(c), flags.check()); err != nil {
		return nil, err
	}
	argv := append(strings.Fields(flags.remoteShell), host, shellescape.QuoteCommand(numberedJob(id).command(question)))
	var said bytes.Buffer
	text, err := launch.OutputOf(exec.CommandContext(ctx, argv[0], argv[1:]...), &said)
	if _, isShells := errors.AsType[*exec.ExitError](err); isShells {
		return nil, fmt.Errorf("ssh to %s failed (%q); try: srun --jobid=%s --overlap -N1 -n1 treecache status --job %[3]s", host, bytes.TrimSpace(said.Bytes()), id)
	}
	text = bytes.TrimSpace(text)
	return text[bytes.LastIndexByte(text, '\n')+1:], err // the user's shell may have greeted them
}
