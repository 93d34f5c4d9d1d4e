package launch

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/launch/wrap"
)

// reachedBy returns hosts whose remote shell is a script, which gets a host's name as $0 and the command as $1.
func reachedBy(script string) Allocation {
	return Allocation{Shell: hosts.Shell{Words: []string{"sh", "-c", script}}}
}

func TestAGreetingIsNoPartOfAHostsAnswer(t *testing.T) {
	f := &Fleet{Cache: wrap.Cache{Dir: t.TempDir()}, allocation: reachedBy(`printf Welcome; exec sh -c "$1"`), steps: &ownSteps{}}
	require.NoError(t, os.Mkdir(f.Dir+"/bin", 0o700))
	require.NoError(t, os.Symlink("/bin/echo", f.Program()))
	answer, err := shells{}.ask(t.Context(), f, "elsewhere", OrderCommand)
	require.NoError(t, err)
	require.Equal(t, OrderCommand+" "+f.Dir+"\n", string(answer))
}
