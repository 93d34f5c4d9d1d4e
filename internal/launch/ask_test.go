package launch

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// namesItself is an executor whose hosts answer with their names.
type namesItself struct{ remoteShell }

func (namesItself) command(ctx context.Context, host string, _ []string) *exec.Cmd {
	return exec.CommandContext(ctx, "echo", answerMark+"\n"+host)
}

func TestAfterThePollOnlyAHostThatAnsweredItIsAsked(t *testing.T) {
	hosts := []string{"silent", "heard", "cut-off", "late"}
	f := &Fleet{transport: shells{namesItself{}}, tracker: newTracker(hosts), verdict: newVerdict(), steps: &ownSteps{}}
	for _, host := range hosts[:3] {
		f.tracker.record(message{ready, host, ""}, time.Now())
	}
	f.judge(message{polled, "heard", ""})
	f.judge(message{polled, "late", ""})
	for range 20 {
		answer, err := f.ask(t.Context(), SummaryCommand)
		require.NoError(t, err)
		require.Equal(t, "heard\n", string(answer))
	}
}

func TestAGreetingIsNoPartOfAHostsAnswer(t *testing.T) {
	f := &Fleet{Cache: Cache{Dir: t.TempDir()}, steps: &ownSteps{}}
	require.NoError(t, os.Mkdir(f.Dir+"/bin", 0o700))
	require.NoError(t, os.Symlink("/bin/echo", f.program()))
	answer, err := shells{remoteShell{"sh", "-c", `printf Welcome; exec sh -c "$1"`}}.ask(t.Context(), f, "elsewhere", OrderCommand)
	require.NoError(t, err)
	require.Equal(t, OrderCommand+" "+f.Dir+"\n", string(answer))
}
