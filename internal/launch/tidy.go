package launch

import (
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/contact"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/launch/wrap"
)

// Tidy stops the job's agents on this host, clears away what its killed launches have left, and publishes its record.
func Tidy() error {
	var stopping sync.WaitGroup
	for _, dir := range agentDirs() {
		stopping.Go(func() {
			_ = contact.Rejoin(dir, strings.NewReader(control.EndMark+"\n"), io.Discard) // it may have ended by itself
			scratch.Discard(dir)
			scratch.Discard(wrap.Cache{Dir: dir}.LauncherDir())
			scratch.Sweep(filepath.Dir(dir))
		})
	}
	published := make(chan error)
	go func() { published <- publishRecord() }() // storage may be stalled
	stopping.Wait()
	scratch.Sweep(DefaultParent)
	return <-published
}

// agentDirs returns the directories of the job's agents on this host, the oldest first.
func agentDirs() []string {
	began := map[string]time.Time{}
	links, _ := os.ReadDir(agentLinks) // no listener may have started
	for _, link := range links {
		dir, err := os.Readlink(filepath.Join(agentLinks, link.Name()))
		if info, infoErr := link.Info(); err == nil && infoErr == nil {
			began[dir] = info.ModTime()
		}
	}
	return slices.SortedFunc(maps.Keys(began), func(a, b string) int { return began[a].Compare(began[b]) })
}
