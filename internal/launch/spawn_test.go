package launch

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The agent of a silent host is stopped just before the others, and its remote shell then ends.
func TestOnlyAnAgentsOwnWordMakesItsEndUnclean(t *testing.T) {
	f := &Fleet{Cache: Cache{Dir: t.TempDir()}, tracker: newTracker([]string{"silent", "full"}), verdict: newVerdict(), stopping: make(chan struct{})}
	f.serving.Store(true)
	f.notify = func(string, ...any) { close(f.stopping) }
	f.markFailed([]string{"silent"}, "ssh ended")
	assert.Empty(t, f.unclean)
	f.handle(message{failed, "full", "its directory remains"})
	assert.Len(t, f.unclean, 1)
}
