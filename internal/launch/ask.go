package launch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/supervisor"
)

// These subcommands must print supervisor.Order of their argument, and supervisor.Summary and supervisor.Status as JSON.
const (
	OrderCommand   = "print-order"
	SummaryCommand = "print-summary"
	StatusCommand  = "print-status"
)

const (
	askHosts = 2
	askTime  = 25 * time.Second
)

// tellStep is a script that runs its arguments, once it has written stepMark and its step's number as an error line.
// Their output follows answerMark, since a login script or a TaskProlog may have printed something.
const (
	stepMark   = "@treecache-step "
	answerMark = "@treecache-answer"
	tellStep   = `echo "` + stepMark + `$` + stepVariable + `" >&2; echo ` + answerMark + `; exec "$0" "$@"`
)

// Summary gathers the job's totals.
func (f *Fleet) Summary(ctx context.Context) (status.Summary, error) {
	return gather(ctx, f, supervisor.Summary, SummaryCommand)
}

// gather puts a question to a node on this machine, or else has command put it on one of the hosts.
func gather[T any](ctx context.Context, f *Fleet, question func(context.Context, string) (T, error), command string) (T, error) {
	j, err := question(ctx, f.Dir)
	if err == nil {
		return j, nil
	}
	out, err := f.ask(ctx, command)
	if err == nil {
		err = json.Unmarshal(out, &j)
	}
	return j, err
}

// Order returns the order in which ranks have read.
func (f *Fleet) Order(ctx context.Context) ([]byte, error) {
	if order, err := supervisor.Order(ctx, f.Dir); err == nil {
		return order, nil
	}
	return f.ask(ctx, OrderCommand)
}

// ask runs a subcommand on one of the hosts, for a launcher that has no node
// beside it, as on a login node.
func (f *Fleet) ask(ctx context.Context, command string) ([]byte, error) {
	err := errors.New("no host is running the cache")
	hosts, _ := f.tracker.partition(ready)
	if len(hosts) == 0 { // ranks are still held
		hosts, _ = f.tracker.partition(listening)
	}
	for _, i := range rand.Perm(len(hosts))[:min(len(hosts), askHosts)] { // so that a later try may miss a silent one
		name := hosts[i]
		ctx, cancel := context.WithTimeout(ctx, askTime)
		out, failure := f.transport.ask(ctx, f, name, command)
		cancel()
		if failure == nil {
			return out, nil
		}
		err = fmt.Errorf("%s: %w", name, failure)
	}
	return nil, err
}

func (s shells) ask(ctx context.Context, f *Fleet, host, command string) ([]byte, error) {
	return s.output(ctx, f, host, f.Program(), command, f.Dir)
}

// output returns what argv prints on a host.
func (shells) output(ctx context.Context, f *Fleet, host string, argv ...string) ([]byte, error) {
	c := f.allocation.Command(ctx, host, append([]string{"/bin/sh", "-c", tellStep}, argv...))
	var stderr bytes.Buffer
	c.Stderr = &stderr
	out, err := c.Output()
	before, rest, _ := strings.Cut(stderr.String(), stepMark)
	number, after, _ := strings.Cut(rest, "\n")
	f.steps.note(number)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, strings.TrimSpace(before+after))
	}
	_, answer, _ := bytes.Cut(out, []byte(answerMark+"\n"))
	return answer, nil
}
