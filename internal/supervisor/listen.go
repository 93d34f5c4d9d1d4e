package supervisor

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hostlist"
)

// Listen binds a node's port, or a free one if a.Port is 0, and returns the
// socket and its port. The supervisor holds it, so no other program can take it
// while a cache process is replaced.
func Listen(a job.Address) (*os.File, int, error) {
	if _, err := netip.ParseAddr(a.Host); err != nil {
		// Many machines resolve their own name to loopback, where no peer would
		// find them, so a node with a name listens on every interface.
		a.Host = ""
	}
	l, err := net.Listen("tcp", net.JoinHostPort(a.Host, strconv.Itoa(a.Port)))
	if err != nil {
		return nil, 0, err
	}
	defer l.Close()
	f, err := l.(*net.TCPListener).File()
	return f, l.Addr().(*net.TCPAddr).Port, err
}

// Identify returns the numbers of the nodes on the host called name, or on this
// machine if name is empty.
func Identify(spec *job.Spec, name string) ([]int, error) {
	names := []string{name}
	if name == "" {
		var err error
		if names, err = ownNames(); err != nil {
			return nil, fmt.Errorf("find this machine's name: %w", err)
		}
	}
	hosts := spec.Hosts()
	host, ok := match(hosts, names)
	if !ok {
		return nil, fmt.Errorf("%q is not one of the job's hosts, which start with %q; say which it is with --host", names[0], hosts[0])
	}
	var nodes []int
	for node, h := range hosts {
		if h == host {
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

func ownNames() ([]string, error) {
	name, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	addresses, err := net.InterfaceAddrs()
	names := []string{name}
	for _, a := range addresses {
		ip, _, _ := strings.Cut(a.String(), "/")
		names = append(names, ip)
	}
	return append(names, "localhost"), err
}

// match returns the host that goes by the earliest of names. A short name
// stands for a full one.
func match(hosts, names []string) (string, bool) {
	for _, name := range names {
		i := slices.IndexFunc(hosts, func(h string) bool { return strings.EqualFold(h, name) })
		if i < 0 {
			i = slices.IndexFunc(hosts, func(h string) bool { return hostlist.Same(h, name) })
		}
		if i >= 0 {
			return hosts[i], true
		}
	}
	return "", false
}
