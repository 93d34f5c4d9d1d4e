package launch

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

// upOnly is a transport that reaches one host, which has no agent.
type upOnly struct {
	transport
	host string
}

func (u upOnly) rejoin(_ context.Context, f *Fleet, host string, _ word) []byte {
	if host != u.host {
		return nil
	}
	return []byte(tagOf(f.Dir).line(message{reachable, host, ""}))
}

func TestOfManySilentHostsOnlyOneThatIsUpFailsAScript(t *testing.T) {
	var hosts []string
	for i := range 2 * mostRejoined {
		hosts = append(hosts, fmt.Sprint("n", i))
	}
	last := hosts[len(hosts)-1]
	for up, want := range map[string]string{"": "<nil>", last: jobFailed + last + " " + upWithoutCache} {
		f := &Fleet{hosts: hosts, transport: upOnly{host: up}, verdict: newVerdict(), stopping: make(chan struct{})}
		f.serving.Store(true)
		f.dismiss(hosts, stopWord)
		got, _, _ := strings.Cut(fmt.Sprint(f.failure()), ", so a command")
		assert.Equal(t, want, got)
	}
}

// pausedAgent is a transport whose hosts are up, and whose agents never answer.
type pausedAgent struct{ transport }

func (pausedAgent) rejoin(ctx context.Context, f *Fleet, host string, w word) []byte {
	<-ctx.Done()
	return upOnly{host: host}.rejoin(ctx, f, host, w)
}

func TestAPausedAgentFailsAScriptOnlyIfItWasNeverReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := []string{"n1"}
		for _, late := range [][]string{nil, hosts} {
			f := &Fleet{hosts: hosts, late: late, transport: pausedAgent{}, tracker: newTracker(hosts), verdict: newVerdict(), stopping: make(chan struct{})}
			f.serving.Store(true)
			f.checkUpTo(1)
			f.judge(message{checked, "n1", "1 "}) // it wakes, and is paused again
			f.checkUpTo(2)
			assert.NoError(t, f.gapFailure())
			f.dismiss(hosts, stopWord)
			assert.Equal(t, late != nil, f.failure() != nil, "late: %v", late)
		}
	})
}
