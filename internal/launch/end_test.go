package launch

import (
	"context"
	"fmt"
	"strings"
	"testing"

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
