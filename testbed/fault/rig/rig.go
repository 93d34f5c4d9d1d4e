// Package rig runs a job on pretend machines, and has the levers to break them.
// It drives treecache only through its command line. It needs root, iproute2 and
// util-linux.
//
// Each machine has its own network and mount namespaces, disk and storage client.
// The sandbox routes between machines, so it can drop any of their traffic
// silently. Storage is not reached that way: a root that is cut off can still read.
package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/standin"
)

const (
	// Storage is where every machine mounts the stand-in.
	Storage = scratch + "/storage"
	// MaxMachines is as many as fit one subnet.
	MaxMachines = 250
	port        = 7000
)

// Config says what a rig runs.
type Config struct {
	// Treecache is the absolute path of the product.
	Treecache string
	Nodes     int
	CacheSize int64
	// PlanFlags are added to `treecache plan`.
	PlanFlags []string
	// Saturate keeps every CPU busy with two more processes.
	Saturate bool
	// Out is the directory for logs.
	Out string
}

// A Rig is one job's machines, with one node on each. It lasts as long as the sandbox.
type Rig struct {
	Config
	Machines []*Machine
	number   int
	dir      string
}

// rigs counts the rigs in this sandbox.
var rigs int

// TempDir makes a directory that goes with the sandbox.
func TempDir() (string, error) { return os.MkdirTemp(scratch, "") }

// New makes the machines, with storage mounted on each.
func New(c Config, storage *standin.Server) (*Rig, error) {
	rigs++
	r := &Rig{Config: c, number: rigs}
	var err error
	if r.dir, err = TempDir(); err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(Storage, 0o755), os.MkdirAll(c.Out, 0o755)); err != nil {
		return nil, err
	}
	for node := range c.Nodes {
		m := &Machine{Node: node, rig: r}
		if err := m.build(storage); err != nil {
			return nil, fmt.Errorf("build machine %d: %w", node, err)
		}
		r.Machines = append(r.Machines, m)
	}
	return r, nil
}

func (r *Rig) jobFile() string { return filepath.Join(r.dir, "job") }

// Run runs a treecache command on the first machine, at the top of storage.
func (r *Rig) Run(ctx context.Context, args ...string) error {
	_, err := output(r.Machines[0].command(ctx, slices.Concat([]string{"env", "-i", "-C", Storage, r.Treecache}, args)...))
	return err
}

// Plan plans the job, which fixes its snapshot.
func (r *Rig) Plan(ctx context.Context, flags ...string) error {
	var hosts strings.Builder
	for _, m := range r.Machines {
		fmt.Fprintln(&hosts, m.address())
	}
	file := filepath.Join(r.dir, "hosts")
	if err := os.WriteFile(file, []byte(hosts.String()), 0o644); err != nil {
		return err
	}
	return r.Run(ctx, slices.Concat([]string{"plan", "--hosts", file, "--port", strconv.Itoa(port), "--out", r.jobFile()}, flags, r.PlanFlags)...)
}

// Start starts every node, and calls ready for each when its ranks may start.
func (r *Rig) Start(ctx context.Context, ready func(*Machine) error) error {
	if r.Saturate {
		for range 2 * runtime.NumCPU() {
			if err := exec.Command("sh", "-c", "while :; do :; done").Start(); err != nil {
				return err
			}
		}
	}
	var all errgroup.Group
	for _, m := range r.Machines {
		all.Go(func() error {
			if err := m.Start(ctx); err != nil {
				return err
			}
			return ready(m)
		})
	}
	return all.Wait()
}

// Status asks m for the state of the job.
func (m *Machine) Status(ctx context.Context) (s status.Job, err error) {
	out, err := output(m.command(ctx, m.rig.Treecache, "status", "--dir", m.state(), "--json"))
	if err != nil {
		return s, err
	}
	return s, json.Unmarshal(out, &s)
}

// Crashes returns an error if the log of any node shows a Go panic or a data race.
func (r *Rig) Crashes() (err error) {
	for _, m := range r.Machines {
		log, _ := os.ReadFile(m.logFile()) // a node that never ran has none
		for line := range strings.Lines(string(log)) {
			if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") || strings.HasPrefix(line, "WARNING: DATA RACE") {
				err = errors.Join(err, fmt.Errorf("node %d crashed, see %q: %s", m.Node, m.logFile(), strings.TrimSpace(line)))
				break
			}
		}
	}
	return err
}
