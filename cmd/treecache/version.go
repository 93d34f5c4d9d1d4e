package main

import "runtime/debug"

// version is set by the packaging script. Other builds use what Go recorded.
var version string

func init() {
	rootCommand.Version = version
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		rootCommand.Version = info.Main.Version
	}
}
