// Package netns builds a network of pretend machines out of network namespaces.
// It needs root and iproute2, and touches nothing in the caller's own namespace.
package netns

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// MaxMachines is as many as fit the kernel's default table of neighbours, which all
// namespaces share, when every machine talks to every other.
const MaxMachines = 30

// A Machine is one namespace.
type Machine struct{ Namespace, Address string }

// Command returns argv as a command that runs on the machine. It gets a mount
// namespace of its own.
func (m Machine) Command(argv ...string) []string {
	return append([]string{"ip", "netns", "exec", m.Namespace}, argv...)
}

// A Network is machines on one switch.
type Network struct {
	// Hub holds the switch, and its own link has no cap.
	Hub      Machine
	Machines []Machine
	made     []string
}

// New makes n machines whose links are capped at bitRate each way, unless that is 0.
// In each four machines the uplinks go down in even steps, to bitRate/uneven.
func New(n int, bitRate int64, uneven float64) (*Network, error) {
	if !(uneven == 1 || uneven > 1 && bitRate > 0) {
		return nil, fmt.Errorf("cannot make uplinks differ by a factor of %v: that takes a link's rate, and a factor of 1 or more", uneven)
	}
	if n < 1 || n > MaxMachines {
		return nil, fmt.Errorf("cannot make %d machines: the most is %d", n, MaxMachines)
	}
	machine := func(i int) Machine {
		return Machine{fmt.Sprintf("tcbench-%d-%d", os.Getpid(), i), fmt.Sprintf("192.0.2.%d", i)}
	}
	w := &Network{Hub: machine(254)}
	err := w.add(w.Hub, "switch", "ip -n "+w.Hub.Namespace+" link add switch type bridge")
	for i := 1; i <= n && err == nil; i++ {
		w.Machines = append(w.Machines, machine(i))
		share := 1 - float64((i-1)%4)/3*(1-1/uneven)
		err = w.plug(machine(i), fmt.Sprint("port", i), int64(share*float64(bitRate)), bitRate)
	}
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

func (w *Network) plug(m Machine, port string, up, down int64) error {
	hub := w.Hub.Namespace
	steps := []string{
		fmt.Sprintf("ip -n %s link add %s type veth peer name eth0 netns %s", hub, port, m.Namespace),
		fmt.Sprintf("ip -n %s link set %s master switch up", hub, port),
	}
	if down > 0 {
		steps = append(steps, capStep(hub, port, down), capStep(m.Namespace, "eth0", up))
	}
	return w.add(m, "eth0", steps...)
}

// capStep caps what a device sends. The burst is a millisecond's worth, but at least two offloaded packets.
func capStep(namespace, device string, bitRate int64) string {
	return fmt.Sprintf("tc -n %s qdisc add dev %s root tbf rate %dbit burst %d latency 50ms", namespace, device, bitRate, max(bitRate/8000, 128<<10))
}

// add makes m's namespace, runs the steps that make its device, and brings that up.
func (w *Network) add(m Machine, device string, steps ...string) error {
	if err := run("ip netns add " + m.Namespace); err != nil {
		return err
	}
	w.made = append(w.made, m.Namespace)
	ip := "ip -n " + m.Namespace
	for _, step := range append(steps,
		ip+" address add "+m.Address+"/24 dev "+device, ip+" link set "+device+" up", ip+" link set lo up") {
		if err := run(step); err != nil {
			return err
		}
	}
	return nil
}

// Close removes the namespaces.
func (w *Network) Close() (err error) {
	for _, name := range w.made {
		err = errors.Join(err, run("ip netns delete "+name))
	}
	return err
}

func run(line string) error {
	argv := strings.Fields(line)
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", line, err, strings.TrimSpace(string(out)))
	}
	return nil
}
