package launch

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/launch/relay"
	"kestrel.example/treecache/internal/supervisor"
)

// portTries is how many ports a host tries, going up from the job's usual one.
const portTries = 100

// AgentSettings are what an agent must know before it is sent the job.
type AgentSettings struct {
	// Port is the first port that a host tries.
	Port int
	// Interface is a pattern for the name of the network interface to use, or ""
	// to let the launcher choose.
	Interface string
	// CacheSize is each node's, or 0 to suit the machine.
	CacheSize int64

	// Start sets the rest.

	// OwnPrefix says that the launch is not on a centre's prefix. Stable then has the agent try to reserve the user's stable one.
	OwnPrefix, Stable bool
	// AtSite says that the launcher's machine has a site installation.
	AtSite bool `json:",omitempty"`
	// Lasting says that the job's own cache is starting, whose processes look for nothing in the launch's directory.
	Lasting bool
	// AllWrapped says that the command wraps all its ranks.
	AllWrapped bool `json:",omitempty"`
	// Started says that there is no command, and Step is the launcher's taskStep.
	Started bool   `json:",omitempty"`
	Step    string `json:",omitempty"`
	// Had are those of usualVariables that the launcher has.
	Had []string `json:",omitempty"`
	// HandsOver says that the launch has a centre's prefix, and so lasts until its hosts agree to give that back.
	HandsOver bool
	// RelayPort is the first port that its relay tries.
	RelayPort int
	// Variables are those of the launcher's that nodes go by. No remote shell or step passes them on.
	Variables map[string]string `json:",omitempty"`
	// Seeds gives a seed the relays of the others, with which it tries its networks.
	Seeds []string `json:",omitempty"`
}

// Listen takes a free port on this host before the job's addresses are fixed, so that
// whatever else runs here cannot clash with it.
func (a AgentSettings) Listen(host string) (address job.Address, listener *os.File, err error) {
	address.Host = host
	if a.Interface != "" {
		if address.Host, err = relay.InterfaceAddress(a.Interface); err != nil {
			return address, nil, err
		}
	}
	for address.Port = a.Port; ; address.Port++ {
		listener, _, err = supervisor.Listen(address)
		if !errors.Is(err, syscall.EADDRINUSE) || address.Port == a.Port+portTries-1 {
			return address, listener, err
		}
	}
}

// complete fills in what the user has not chosen, for a job on hosts.
func (a *AgentSettings) complete(hosts []hostlist.Host) {
	a.AtSite = job.AtSite()
	a.Had = slices.DeleteFunc(slices.Clone(usualVariables), isUnset)
	a.Variables = map[string]string{}
	for _, name := range []string{"TREECACHE_LOG", "SLURM_JOB_ID", "PBS_JOBID"} {
		if value := os.Getenv(name); value != "" {
			a.Variables[name] = value
		}
	}
	// The last of the job's ports is out of the way of nodes', which go up from the first, unless the host file names it.
	named := map[int]bool{}
	for _, h := range hosts {
		named[h.Port] = true
	}
	step := 1
	for a.RelayPort = min(a.Port+portTries-1, math.MaxUint16); named[a.RelayPort]; a.RelayPort += step {
		if a.RelayPort == math.MaxUint16 {
			step = -1
		}
	}
}

// listenForRelay listens on every interface, since other hosts may know this one only by its name.
func (a AgentSettings) listenForRelay() (net.Listener, error) {
	for port := a.RelayPort; ; port-- {
		l, err := net.Listen("tcp", fmt.Sprint(":", port))
		if !errors.Is(err, syscall.EADDRINUSE) || port == a.RelayPort-portTries+1 {
			return l, err
		}
	}
}
