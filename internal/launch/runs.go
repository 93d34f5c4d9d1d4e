package launch

import (
	"kestrel.example/treecache/internal/control/runs"
	"kestrel.example/treecache/internal/launch/cmdline"
)

// BeginRun has errors in this process's later children reported to it. End returns the first of them.
func (c Cache) BeginRun(command []string) (end func() error, err error) {
	if worksHere(command) && !c.onHost() && !c.onSite() {
		return nil, errOutsideHosts
	}
	_, noLauncher := cmdline.Parse(command)
	return runs.Begin(c.launcherDir(), noLauncher == nil)
}
