package launch

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/control/desk"
	"kestrel.example/treecache/internal/launch/wrap"
)

// The agent of a silent host is stopped just before the others, and its remote shell then ends.
func TestOnlyAnAgentsOwnWordMakesItsEndUnclean(t *testing.T) {
	hosts := []string{"silent", "full"}
	f := &Fleet{Cache: wrap.Cache{Dir: t.TempDir()}, tracker: newTracker(hosts), desk: desk.New(nil, nil, hosts, true), stopping: make(chan struct{})}
	f.serving.Store(true)
	f.notify = func(string, ...any) { close(f.stopping) }
	f.markFailed([]string{"silent"}, "ssh ended")
	assert.Empty(t, f.unclean)
	f.handle(message{failed, "full", "its directory remains"})
	assert.Len(t, f.unclean, 1)
}
