package wrap

import (
	"kestrel.example/treecache/internal/control/runs"
	"kestrel.example/treecache/internal/launch/cmdline"
)

// BeginRun has errors in this process's later children reported to it. End returns the first of them.
func (c Cache) BeginRun(command []string) (end func() error, err error) {
	if WorksHere(command) && !c.OnHost() && !c.OnSite() {
		return nil, ErrOutsideHosts
	}
	_, noLauncher := cmdline.Parse(command)
	return runs.Begin(c.LauncherDir(), noLauncher == nil)
}
