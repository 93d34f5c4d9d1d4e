package launch

import (
	"encoding/json"
	"fmt"
	"io"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/relay"
	"kestrel.example/treecache/internal/launch/software"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/site/rpc"
)

// A description tells the agents what to run. It is the same for all of them.
type description struct {
	Spec *job.Spec
	// Hosts gives the name of each node's host, which its address need not show.
	Hosts []string
	// Place is where the nodes are to live.
	Place prefixPlace
	// Cache is for the hosts' shims.
	Cache wrap.Cache
	// WorkerLauncher is the scheduler's program by which ranks can launch others, or "".
	WorkerLauncher string
	// Relays gives the address of that of each of RelayHosts.
	RelayHosts, Relays []string
	// Installed is for steps that are launched from the host. See Cache.Installed.
	Installed software.Installed
	// Batch is for contact.Role.
	Batch *rpc.Job
}

// describe lets feed announce the job.
func (f *Fleet) describe(d description) error {
	f.parcel = relay.Seal(job.Encode(d))
	if f.decide != nil {
		if err := f.decide(); err != nil {
			return err
		}
	}
	close(f.described)
	go f.desk.Relay(f.stopping)
	return nil
}

// feed writes all that one srun or ssh passes on to its agents. srun sends a copy to each host, so only a
// seed is given more than a few short lines. A write fails only if the agents have ended.
func (f *Fleet) feed(input io.Writer, seed bool) {
	_, _ = fmt.Fprintln(input, f.pass)
	if seed {
		_, _ = input.Write(f.executable)
	}
	f.instruct(input, seed)
}

// instruct writes the input of agents that are running, each line when its time has come.
func (f *Fleet) instruct(input io.Writer, seed bool) {
	select {
	case <-f.described:
		parcel := f.parcel
		if !seed {
			parcel.Sealed = nil
		}
		_ = json.NewEncoder(input).Encode(parcel)
		f.desk.CopyOrders(input, f.stopping)
	case <-f.stopping:
	}
	_, _ = io.WriteString(input, control.Orders{End: f.ending}.Line())
}
