package launch

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/supervisor"
)

// portTries is how many ports a host tries, going up from the job's usual one.
const portTries = 100

// An Agent runs one host's nodes for a launcher.
type Agent struct {
	// Host is the name that the launcher knows this host by.
	Host string
	Dir  string
	Port int
	// Interface is a pattern for the name of the network interface to use, or ""
	// to be reached by Host.
	Interface string
	CacheSize int64
	Notify    func(format string, args ...any)
	// Progress tells the user what the start waits for, until ctx ends. One agent of the job calls it.
	Progress func(ctx context.Context, dir string)
}

// Run serves until input says to stop. It says how things go on output, and reports
// whether they went well.
func (a Agent) Run(input io.Reader, output io.Writer) bool {
	say := func(s stage, detail string) { fmt.Fprintln(output, message{s, a.Host, detail}) }
	claim, err := scratch.Take(a.Dir)
	if err == nil {
		err = a.serve(bufio.NewReader(input), say)
		err = errors.Join(err, claim.Remove())
	}
	if err != nil {
		say(failed, err.Error())
	}
	return err == nil
}

func (a Agent) serve(input *bufio.Reader, say func(stage, string)) error {
	offer, listener, err := a.Listen()
	if err != nil {
		return err
	}
	say(here, fmt.Sprint(offer.Host, " ", offer.Port))
	line, err := input.ReadString('\n')
	if err != nil {
		return nil // the launch was called off
	}
	spec, err := decodeJob(line)
	if err != nil {
		return fmt.Errorf("read the job: %w", err)
	}
	slots, err := a.slots(spec, offer, listener)
	if err != nil {
		return err
	}
	h, err := supervisor.Start(supervisor.Config{Spec: spec, State: a.Dir, Slots: slots, CacheSize: a.CacheSize, Steadfast: true, Notify: a.Notify})
	if err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		defer cancel()
		if line, _ := input.ReadString('\n'); line != stopLine {
			// The launcher, or only the way to it, is gone, and ranks may still be running.
			for job.InUse(h.Nodes[0].Dir.Mount()) {
				time.Sleep(time.Second)
			}
		}
	}()
	starting, started := context.WithCancel(ctx)
	if slots[0].Node == 0 {
		go a.Progress(starting, a.Dir)
	}
	err = h.Nodes[0].Ready(ctx)
	started()
	if err == nil {
		// Without a name, the cache gives its room back even after SIGKILL.
		err = errors.Join(os.Remove(h.Nodes[0].Dir.Cache()), os.WriteFile(filepath.Join(a.Dir, readyFile), nil, 0o600))
	}
	if err == nil {
		say(ready, "")
		<-ctx.Done()
	} else if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, h.Close())
}

func decodeJob(line string) (*job.Spec, error) {
	data, err := base64.StdEncoding.DecodeString(line)
	if err != nil {
		return nil, err
	}
	return job.Decode(data)
}

// Listen takes a free port before the job is planned, so that whatever else
// runs on this host cannot clash with it.
func (a Agent) Listen() (offer job.Address, listener *os.File, err error) {
	offer.Host = a.Host
	if a.Interface != "" {
		if offer.Host, err = interfaceAddress(a.Interface); err != nil {
			return offer, nil, err
		}
	}
	for offer.Port = a.Port; ; offer.Port++ {
		listener, _, err = supervisor.Listen(offer)
		if !errors.Is(err, syscall.EADDRINUSE) || offer.Port == a.Port+portTries-1 {
			return offer, listener, err
		}
	}
}

// slots finds this host's nodes. They are not where it offered if the host
// file gave their ports, or if the offer came too late.
func (a Agent) slots(spec *job.Spec, offer job.Address, listener *os.File) (slots []supervisor.Slot, err error) {
	if node := slices.Index(spec.Nodes, offer); node >= 0 {
		slots = append(slots, supervisor.Slot{Node: node, Listener: listener})
	} else {
		listener.Close()
	}
	for node, address := range spec.Nodes {
		if address != offer && (address.Host == offer.Host || address.Host == a.Host) {
			listener, _, err := supervisor.Listen(address)
			if err != nil {
				return nil, err
			}
			slots = append(slots, supervisor.Slot{Node: node, Listener: listener})
		}
	}
	if len(slots) == 0 {
		return nil, errors.New("it is not one of the job's hosts")
	}
	return slots, nil
}

// interfaceAddress returns an address of the first working interface that
// matches pattern. It prefers IPv4.
func interfaceAddress(pattern string) (string, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return "", err
	}
	var usable []string
	for _, i := range interfaces {
		addresses, _ := i.Addrs() // then it has none
		var ips []netip.Addr
		for _, address := range addresses {
			if p, err := netip.ParsePrefix(address.String()); err == nil && !p.Addr().IsLinkLocalUnicast() {
				ips = append(ips, p.Addr())
			}
		}
		if i.Flags&net.FlagUp == 0 || len(ips) == 0 {
			continue
		}
		if match, _ := path.Match(pattern, i.Name); match {
			return slices.MinFunc(ips, netip.Addr.Compare).String(), nil
		}
		usable = append(usable, i.Name)
	}
	return "", fmt.Errorf("--interface %q matches none of the working interfaces %q", pattern, usable)
}
