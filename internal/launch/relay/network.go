package relay

import (
	"cmp"
	"context"
	"encoding/json"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// A Network is a working interface of a host.
type Network struct {
	Name string
	// Address is one of its addresses, IPv4 if it has any.
	Address netip.Addr
	// Mbit is its speed, or 0 if the driver does not say.
	Mbit int
	// Reached says that another host has answered over it.
	Reached bool `json:",omitempty"`
}

// Networks returns this host's, fastest first.
func Networks() (networks []Network) {
	interfaces, _ := net.Interfaces() // then it has none
	for _, i := range interfaces {
		addresses, _ := i.Addrs()
		var ips []netip.Addr
		for _, address := range addresses {
			if p, err := netip.ParsePrefix(address.String()); err == nil && !p.Addr().IsLinkLocalUnicast() {
				ips = append(ips, p.Addr())
			}
		}
		if i.Flags&net.FlagUp != 0 && len(ips) > 0 {
			speed, _ := os.ReadFile("/sys/class/net/" + i.Name + "/speed")
			mbit, _ := strconv.Atoi(strings.TrimSpace(string(speed)))
			networks = append(networks, Network{Name: i.Name, Address: slices.MinFunc(ips, netip.Addr.Compare), Mbit: max(mbit, 0)})
		}
	}
	slices.SortStableFunc(networks, func(a, b Network) int { return cmp.Compare(b.Mbit, a.Mbit) })
	return networks
}

// Faster returns the few fastest of this host's networks that beat the one by which it finds its source,
// and tries each. A seed has no source, so it leaves the comparing and trying to its children.
func (r *Relay) Faster(ctx context.Context) []Network {
	const most = 6 // srun keeps a line whole only up to 1 KiB
	faster := slices.Clone(r.about.Networks[:min(len(r.about.Networks), most)])
	if len(r.sources) == 0 {
		return faster
	}
	source, local := r.askAbout(ctx, r.sources[0])
	usual := slices.IndexFunc(r.about.Networks, func(n Network) bool { return n.Address == local })
	if usual < 0 || r.about.Networks[usual].Mbit == 0 {
		return nil
	}
	faster = slices.DeleteFunc(faster, func(n Network) bool { return n.Mbit <= r.about.Networks[usual].Mbit })
	_, port, _ := net.SplitHostPort(r.sources[0])
	var trying sync.WaitGroup
	for i, ours := range faster {
		if same := slices.IndexFunc(source.Networks, func(n Network) bool { return n.Name == ours.Name }); same >= 0 {
			trying.Go(func() { // every host may have one address on a bridge of its own, so it matters who answers
				answer, _ := r.askAbout(ctx, net.JoinHostPort(source.Networks[same].Address.String(), port))
				faster[i].Reached = answer.Host == source.Host
			})
		}
	}
	trying.Wait()
	return faster
}

// askAbout returns zeros if there is no answer.
func (r *Relay) askAbout(ctx context.Context, address string) (a about, local netip.Addr) {
	const most = 64 << 10
	answer, from, err := r.ask(ctx, address, askAbout, most)
	if err != nil || json.Unmarshal(answer, &a) != nil {
		return about{}, local
	}
	return a, from.(*net.TCPAddr).AddrPort().Addr().Unmap()
}
