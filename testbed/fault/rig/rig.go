// Package rig runs a job on pretend machines, and has the levers to break them.
// It drives treecache only through its command line. It needs root, cgroup2,
// iproute2, util-linux, e2fsprogs and bindfs. The product and its ranks run as an ordinary user.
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
	"kestrel.example/treecache/testbed/account"
	"kestrel.example/treecache/testbed/crashes"
	"kestrel.example/treecache/testbed/standin"
)

const (
	// mountPoint is where every machine mounts the stand-in.
	mountPoint = scratch + "/storage"
	// Below is how deep in storage the stand-in must put its top.
	Below = "projects/climate/shared/site"
	// Storage is that top.
	Storage = mountPoint + "/" + Below
	// MaxMachines is as many as fit one subnet.
	MaxMachines = 250
	port        = 7000
)

// Config says what a rig runs.
type Config struct {
	// Treecache is the absolute path of the product.
	Treecache string
	Nodes     int
	// PerMachine is how many nodes share a machine. It divides Nodes, and 0 means 1.
	PerMachine int
	CacheSize  int64
	// PlanFlags are added to `treecache plan`.
	PlanFlags []string
	// Memory, if set, is where the job's memories are.
	Memory string
	// InPlace has ranks read storage by its own path, and not by the prefix.
	InPlace bool
	// Piped gives nodes the job on standard input, so that none can note its start beside the job file.
	Piped bool
	// Disk is what nodes keep their state on.
	Disk Disk
	// AsRoot runs the product and its ranks as root.
	AsRoot bool
	// Saturate keeps every CPU busy with two more processes.
	Saturate bool
	// Out is the directory for logs.
	Out string
}

// A Rig is one job's machines. It lasts as long as the sandbox.
type Rig struct {
	Config
	Machines []*Machine
	storage  *standin.Server
	number   int
	dir      string
	user     account.User
	cgroup   cgroup
}

// rigs counts the rigs in this sandbox.
var rigs int

// TempDir makes a directory that goes with the sandbox.
// Any user can write there.
func TempDir() (string, error) {
	dir, err := os.MkdirTemp(scratch, "")
	return dir, errors.Join(err, os.Chmod(dir, 0o777|os.ModeSticky))
}

// SharedDir makes a writable directory that treecache takes for shared storage. Machines that are made later have it.
func SharedDir() (string, error) {
	disk, diskErr := TempDir()
	dir, dirErr := TempDir()
	if err := errors.Join(diskErr, dirErr); err != nil {
		return "", err
	}
	_, err := output(exec.Command("bindfs", "-o", "entry_timeout=0,attr_timeout=0", disk, dir))
	return dir, err
}

// New makes the machines, with storage mounted on each.
func New(c Config, storage *standin.Server) (*Rig, error) {
	rigs++
	c.PerMachine = max(1, c.PerMachine)
	r := &Rig{Config: c, storage: storage, number: rigs}
	var err error
	if r.dir, err = TempDir(); err != nil {
		return nil, err
	}
	if r.cgroup, err = ownCgroup(); err != nil {
		return nil, err
	}
	if !c.AsRoot {
		if r.user, err = account.Get(); err != nil {
			return nil, err
		}
	}
	r.Treecache = filepath.Join(r.dir, "treecache")
	if err := errors.Join(install(c.Treecache, r.Treecache), os.MkdirAll(mountPoint, 0o755), os.MkdirAll(c.Out, 0o755)); err != nil {
		return nil, err
	}
	for number := range c.Nodes / c.PerMachine {
		m := &Machine{Number: number, rig: r}
		for slot := range c.PerMachine {
			m.Nodes = append(m.Nodes, number*c.PerMachine+slot)
		}
		if err := m.build(); err != nil {
			return nil, fmt.Errorf("build machine %d: %w", number, err)
		}
		r.Machines = append(r.Machines, m)
	}
	if r.Saturate {
		for range 2 * runtime.NumCPU() {
			if err := exec.Command("sh", "-c", "while :; do :; done").Start(); err != nil {
				return nil, err
			}
		}
	}
	return r, nil
}

// MachineOf returns the machine that runs a node.
func (r *Rig) MachineOf(node int) *Machine { return r.Machines[node/r.PerMachine] }

func (r *Rig) jobFile() string { return filepath.Join(r.dir, "job") }

// Run runs a treecache command on the first machine, at the top of storage.
func (r *Rig) Run(ctx context.Context, args ...string) error {
	_, err := output(r.Machines[0].userCommand(ctx, slices.Concat([]string{"env", "-C", Storage, r.Treecache}, args)...))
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
	plan := []string{"plan", "--hosts", file, "--nodes-per-host", strconv.Itoa(r.PerMachine), "--port", strconv.Itoa(port), "--out", r.jobFile()}
	if r.Disk.CanStall() { // or else so small a cache would never use its disk
		plan = append(plan, fmt.Sprint("--cache-memory=", r.CacheSize/2))
	}
	// The way down to a deeper bind is real storage, and outside the promises.
	if r.InPlace || slices.Contains(flags, "--snapshot") {
		plan = append(plan, "--in-place", mountPoint)
	}
	return r.Run(ctx, slices.Concat(plan, flags, r.PlanFlags)...)
}

// Start starts machines, and calls ready for each when its ranks may start.
func (r *Rig) Start(ctx context.Context, machines []*Machine, ready func(*Machine) error) error {
	var all errgroup.Group
	for _, m := range machines {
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
	out, err := output(m.userCommand(ctx, m.rig.Treecache, "status", "--dir", m.state(), "--json"))
	if err != nil {
		return s, err
	}
	return s, json.Unmarshal(out, &s)
}

// Crashes returns an error if the log of any node shows a panic, even one that was recovered, or a data race.
func (r *Rig) Crashes() (err error) {
	for _, m := range r.Machines {
		log, _ := os.ReadFile(m.logFile()) // a machine that never ran has none
		if crash := crashes.In(log); crash != nil {
			err = errors.Join(err, fmt.Errorf("%w; see %q", crash, m.logFile()))
		}
	}
	return err
}
