package main

import (
	"fmt"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/launch/hostlist"
)

// checkMPIHosts refuses an mpirun that is given a machine with no cache. With a tree in place, a worker that is spawned
// there would not start, and mpirun would still exit 0. A line that has none of the cache's hosts may call them by other names.
func checkMPIHosts(command, cached []string) error {
	line, _ := cmdline.Parse(command) // any other command names no hosts
	named := line.Hosts
	if len(named) == 0 { // or else -H picks from the files
		for _, file := range line.HostFiles {
			named = append(named, hostlist.Machines(file)...)
		}
	}
	byFirstLabel := map[string][]string{} // since both lists may be long
	key := func(host string) string {
		label, _, _ := strings.Cut(strings.ToLower(host), ".")
		return label
	}
	for _, host := range cached {
		byFirstLabel[key(host)] = append(byFirstLabel[key(host)], host)
	}
	named = slices.DeleteFunc(named, hostlist.IsLoopback)
	others := slices.DeleteFunc(slices.Clone(named), func(name string) bool {
		return slices.ContainsFunc(byFirstLabel[key(name)], func(host string) bool { return hostlist.Same(host, name) })
	})
	if len(others) == 0 || len(others) == len(named) {
		return nil
	}
	return fmt.Errorf("mpirun is given %s, which --hosts does not list, so nothing could run there with a directory in place; give both the same hosts", firstFew(others))
}
