package bench

import (
	"context"
	"os"
	"os/exec"
	"path"

	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/testbed/standin"
	"kestrel.example/treecache/testbed/workload"
)

// treeName is the directory on storage that a workload reads.
func treeName(w workload.Spec) string {
	if w.IsImport() {
		return "env"
	}
	return string(w.Tree.Kind)
}

// A storageTask is the stand-in's server, which prints its address.
type storageTask standin.Config

func (t storageTask) run() error {
	server, err := standin.Serve(standin.Config(t))
	if err != nil {
		return err
	}
	announce(server.Addr())
	return server.Close()
}

// A mountTask is one client of the stand-in.
type mountTask struct {
	Server, Dir string
	standin.MountOptions
}

func (t mountTask) run() error {
	// A benchmark that was killed may have left a dead mount here.
	if err := fuse.Detach(t.Dir); err != nil {
		return err
	}
	if err := os.MkdirAll(t.Dir, 0o755); err != nil {
		return err
	}
	mounted, err := standin.Mount(t.Server, t.Dir, t.MountOptions)
	if err != nil {
		return err
	}
	announce("mounted")
	return mounted.Close()
}

// mountStorage mounts the stand-in afresh, with nothing in the client's cache.
func (c *Config) mountStorage(ctx context.Context, server, dir, host string, copies map[string]string) (*child, error) {
	mounted, _, err := startAnnounced(ctx, roleCommand("mount", mountTask{server, dir, standin.MountOptions{Name: host, Compute: c.Compute, Copies: copies}}))
	return mounted, err
}

// startAnnounced starts a role, and returns once it has announced itself.
func startAnnounced(ctx context.Context, argv []string) (c *child, announced string, err error) {
	if c, err = startChild(exec.Command(argv[0], argv[1:]...), 1); err != nil {
		return nil, "", err
	}
	if announced, err = c.line(ctx); err != nil {
		_ = c.stop() // the first error says more
		return nil, "", err
	}
	return c, announced, nil
}

// A Load is what a run cost storage.
type Load struct {
	standin.Ops
	// Others counts the operations of all machines but the busiest, which is the root's.
	Others int64 `json:"ops_of_other_machines"`
	// MostFetches is the most that one byte, listing or link was fetched in the launch
	// so far, and MostMisses the most that one missing path was.
	MostFetches int    `json:"most_fetches_of_an_item"`
	MostMisses  int    `json:"most_fetches_of_a_missing_path"`
	MostFetched string `json:"most_fetched"`
	Refetches   int64  `json:"refetches"`
}

// loadOf returns the load between two counts.
func loadOf(before, after standin.Counts) Load {
	var busiest int64
	for host, ops := range after.Clients {
		busiest = max(busiest, ops.Total-before.Clients[host].Total)
	}
	a, b := after.Ops, before.Ops
	load := Load{
		Others: a.Total - b.Total - busiest,
		Ops: standin.Ops{
			Total: a.Total - b.Total, Lookups: a.Lookups - b.Lookups, Stats: a.Stats - b.Stats, Readlinks: a.Readlinks - b.Readlinks,
			Pages: a.Pages - b.Pages, Reads: a.Reads - b.Reads, Bytes: a.Bytes - b.Bytes,
		},
		Refetches: after.Refetches - before.Refetches,
	}
	note := func(most *int, name string, count int) {
		if count > max(load.MostFetches, load.MostMisses) {
			load.MostFetched = name
		}
		*most = max(*most, count)
	}
	for _, byPath := range []map[string]int{after.Files, after.Listings, after.Links} {
		for name, count := range byPath {
			note(&load.MostFetches, name, count)
		}
	}
	for name, count := range after.Missing {
		// A search by a relative name goes to the working directory, which is real storage.
		// It shows in Others.
		if path.Dir(name) == workload.ProjectDir {
			load.Refetches -= int64(count - max(1, before.Missing[name]))
		} else {
			note(&load.MostMisses, name, count)
		}
	}
	return load
}
