package relay

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path"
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

// Faster returns the few fastest of this host's networks that beat the one by which it finds a partner, and tries each
// with that host. The partner is its source or, for a seed, one of the other seeds. A seed that is the first
// to start has none, and leaves the comparing and trying to the hosts that come later.
func (r *Relay) Faster(ctx context.Context, seeds []string) (faster []Network, partner string) {
	const most = 6 // srun keeps a line whole only up to 1 KiB
	faster = slices.Clone(r.about.Networks[:min(len(r.about.Networks), most)])
	if len(faster) == 0 || faster[0].Mbit == 0 {
		return nil, ""
	}
	address, source, local := r.firstToAnswer(ctx, slices.Concat(r.sources[:min(len(r.sources), 1)], seeds))
	if address == "" {
		return faster, ""
	}
	usual := slices.IndexFunc(r.about.Networks, func(n Network) bool { return n.Address == local })
	if usual < 0 || r.about.Networks[usual].Mbit == 0 {
		return nil, ""
	}
	faster = slices.DeleteFunc(faster, func(n Network) bool { return n.Mbit <= r.about.Networks[usual].Mbit })
	_, port, _ := net.SplitHostPort(address)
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
	return faster, source.Host
}

// firstToAnswer asks all the relays at addresses about their hosts. It returns zeros if none answers.
func (r *Relay) firstToAnswer(ctx context.Context, addresses []string) (address string, _ about, local netip.Addr) {
	type answer struct {
		address string
		about   about
		local   netip.Addr
	}
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		go func() {
			a, local := r.askAbout(ctx, address)
			answers <- answer{address, a, local}
		}()
	}
	for range addresses {
		if a := <-answers; a.about.Host != "" {
			return a.address, a.about, a.local
		}
	}
	return "", about{}, local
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

// InterfaceAddress returns the address of the first working interface whose name matches pattern.
func InterfaceAddress(pattern string) (string, error) {
	var usable []string
	for _, n := range Networks() {
		if match, _ := path.Match(pattern, n.Name); match {
			return n.Address.String(), nil
		}
		usable = append(usable, n.Name)
	}
	return "", fmt.Errorf("--interface %q matches none of the working interfaces %q", pattern, usable)
}
