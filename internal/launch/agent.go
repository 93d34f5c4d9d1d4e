package launch

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/contact"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/relay"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/site/handover"
	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/sys/owned"
)

// AgentCommand is the subcommand that must call Agent.Run. Its arguments are the launch's
// directory, the AgentSettings as JSON and the host's name.
const AgentCommand = "agent"

// An Agent runs one host's nodes for a launcher.
type Agent struct {
	AgentSettings
	// Host is the name that the launcher knows this host by.
	Host   string
	Dir    string
	Notify func(format string, args ...any)
	// Progress tells the user what the start waits for, until ctx ends. One agent of the job calls it.
	Progress func(ctx context.Context, dir string)
}

// An agent is an Agent that is running.
type agent struct {
	Agent
	launcher *contact.Contact
	parcels  chan relay.Parcel
}

// Run serves until input says to stop. It says how things go on output, and reports
// whether they went well.
func (a Agent) Run(input io.Reader, output io.Writer) bool {
	_ = os.Chdir("/")                   // a remote shell starts in the user's home, on shared storage
	_ = os.Unsetenv(job.PrefixVariable) // ranks are known by it, so one that an earlier launch left would make the nodes look like ranks
	for name, value := range a.Variables {
		_ = os.Setenv(name, value) // it was valid for the launcher
	}
	return (&agent{Agent: a, parcels: make(chan relay.Parcel, 1)}).run(input, output)
}

func (a *agent) run(input io.Reader, output io.Writer) bool {
	a.launcher = contact.New(contact.Config{
		Dir: a.Dir, Host: a.Host, Output: output, Other: a.takeParcel, Finish: a.finish,
		StateMark: tagOf(a.Dir).line(message{inState, a.Host, ""}),
	})
	err := a.claimAndServe(io.MultiReader(strings.NewReader(os.Getenv(heardVariable)+"\n"), input))
	if err != nil {
		a.say(failed, err.Error())
	}
	if a.launcher.IsDismissed() {
		a.launcher.Update(func(s *control.State) { s.Ended = true })
	}
	if a.launcher.WasSignalled() { // the launcher may have been killed
		scratch.Discard(wrap.Cache{Dir: a.Dir}.LauncherDir())
	}
	return err == nil
}

func (a *agent) claimAndServe(input io.Reader) error {
	launcher, _ := scratch.Owner(wrap.Cache{Dir: a.Dir}.LauncherDir()) // mostly it is on another machine
	isChild := launcher == os.Getppid()
	claim, err := scratch.Take(a.Dir)
	if errors.Is(err, owned.ErrForeign) {
		a.say(harmed, "--tmp-dir: "+err.Error()) // to go on without this host would not stop ranks that are not wrapped
		withdraw(a.Dir)
	}
	if err != nil {
		return err
	}
	if err = a.launcher.Open(input); err == nil && a.HandsOver {
		err = handover.Attend(idOf(a.Dir), func() { a.launcher.End(control.Now) })
	}
	if err == nil {
		err = a.serve()
	}
	if !isChild { // or else the way to the launcher ends only with the launcher
		a.launcher.Leave()
	}
	if errors.Is(err, errRanksRemain) {
		return err
	}
	return errors.Join(err, claim.Remove())
}

func (a *agent) say(s stage, detail string) {
	a.launcher.Say(tagOf(a.Dir).line(message{s, a.Host, detail}) + "\n")
}

// takeParcel is given the lines of input that have no orders. Each new stream repeats the parcel.
func (a *agent) takeParcel(line string) {
	var p relay.Parcel
	if json.Unmarshal([]byte(line), &p) == nil {
		select {
		case a.parcels <- p:
		default:
		}
	}
}

// errRanksRemain keeps the host's directories for a later launch to sweep. Without them, ranks would take their files for missing.
var errRanksRemain = errors.New("ranks are still running, so their prefix stays and gives errors")

// withdraw removes what an agent's shell has made in a directory that cannot be claimed.
func withdraw(dir string) {
	if own, err := owned.Open(dir); err == nil {
		_ = errors.Join(own.Remove(wrap.ProgramName), own.Remove(filepath.Dir(wrap.ProgramName)), own.Close(), syscall.Rmdir(dir))
	}
}

func (a *agent) serve() (err error) {
	address, listener, err := a.Listen(a.Host)
	if err != nil {
		return err
	}
	relayListener, err := a.listenForRelay()
	if err != nil {
		return err
	}
	defer relayListener.Close()
	sources := strings.Fields(os.Getenv(relay.SourcesVariable))
	r := relay.New(a.Host, os.Getenv(relay.PassVariable), wrap.Cache{Dir: a.Dir}.Program(), relay.Networks(), sources)
	r.Launch = filepath.Base(a.Dir)
	go r.Serve(relayListener)
	prefix := hostPrefix{dir: a.Dir}
	defer func() {
		if !errors.Is(err, errRanksRemain) {
			err = errors.Join(err, prefix.claim.Remove())
		}
	}()
	ctx := a.launcher.Stopped
	o := reservation{Address: address, RelayPort: relayListener.Addr().(*net.TCPAddr).Port}
	if err := prefix.offer(a.AgentSettings, &o); err != nil {
		return err
	}
	if _, isName := netip.ParseAddr(address.Host); isName != nil { // or else the user has chosen the network
		o.Faster, o.Partner = r.Faster(ctx, a.Seeds)
	}
	a.say(listening, o.String())

	var parcel relay.Parcel
	select {
	case parcel = <-a.parcels:
	case <-a.launcher.Alone.Done():
		return nil // the launch has been cancelled
	}
	encoded, err := r.Open(ctx, parcel)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	desc, err := job.Decode[description](encoded)
	if err != nil {
		return err
	}
	if a.HandsOver {
		if err := os.WriteFile(filepath.Join(a.Dir, wrap.CacheFile), job.Encode(desc.Cache), 0o600); err != nil {
			return err
		}
	}
	_ = os.WriteFile(filepath.Join(a.Dir, wrap.InstalledFile), job.Encode(desc.Installed), 0o600) // a step that needs it says so
	if err := (wrap.Cache{Dir: a.Dir}).MakeHostShims(desc.Spec, desc.Cache, desc.WorkerLauncher); err != nil {
		return err
	}
	c := supervisor.Config{Spec: desc.Spec, Disk: a.Dir, CacheSize: a.CacheSize, IgnoreTerm: true, Notify: a.Notify}
	a.launcher.Place, a.launcher.MayDoubt = slices.Index(desc.RelayHosts, a.Host), a.AllWrapped || !c.Spec.SitePrefix
	if !c.Spec.SitePrefix { // where the mount process ends the job
		a.launcher.Batch = desc.Batch
	}
	if c.Spec.Lasting { // its listener ends the job
		c.Failed = func(why error) { a.say(harmed, why.Error()) }
	} else {
		c.Failed, c.Occupied, c.Overseer = a.launcher.Failed, a.launcher.Occupied, a.launcher
	}
	if c.Slots, err = a.slots(c.Spec.Nodes, desc.Hosts, address, listener); err != nil {
		return err
	}
	if c.State, err = prefix.take(desc.Place); errors.Is(err, owned.ErrForeign) {
		a.say(harmed, err.Error()) // to go on without this host would not stop ranks that are not wrapped
	}
	if err != nil {
		return err
	}
	tree, err := a.joinTree(r, os.Getenv(relay.PassVariable), desc)
	if err != nil {
		return err
	}
	return a.supervise(c, tree)
}

// supervise runs the host's nodes until the launcher says to stop, or it has gone and no host needs them.
func (a *agent) supervise(c supervisor.Config, tree *control.Tree) error {
	h, err := supervisor.Start(c)
	if err != nil {
		return err
	}
	a.launcher.Nodes.Store(h)
	ctx, cancel := context.WithCancel(a.launcher.Stopped)
	defer cancel()
	go func() {
		if c.Spec.SitePrefix {
			return // its listener stops it
		}
		defer cancel()
		<-a.launcher.Alone.Done()
		w := control.Watch{IsAttended: a.isAttended, IsDismissed: a.launcher.IsDismissed, Return: agentsReturn}
		if tree.Hosts > 1 {
			w.Grace = lingerGrace
		}
		tree.Linger(ctx, w)
	}()
	starting, started := context.WithCancel(ctx)
	if c.Slots[0].Node == 0 {
		// Gathering a large job's status would itself hold up a start that is going well.
		time.AfterFunc(time.Duration(len(c.Spec.Nodes))*time.Millisecond/2, func() { a.Progress(starting, a.Dir) })
	}
	err = h.Nodes[0].Ready(ctx)
	started()
	if err == nil {
		err = os.WriteFile(filepath.Join(a.Dir, wrap.ReadyFile), nil, 0o600)
	}
	if err == nil {
		a.say(ready, "")
		<-ctx.Done()
	} else if ctx.Err() != nil {
		err = nil
	}
	if h.RefuseRanks(true); h.HasRanks() && !a.Lasting {
		err = errors.Join(err, errRanksRemain)
	}
	return errors.Join(err, h.Close())
}

// isAttended reports whether the launcher may still give orders. On its own machine that needs no stream, which is an ssh if the host file has another name for it.
func (a *agent) isAttended() bool {
	if a.launcher.IsAttended() {
		return true
	}
	_, noLauncher := scratch.Owner(wrap.Cache{Dir: a.Dir}.LauncherDir())
	return noLauncher == nil && !a.launcher.IsDismissed()
}

// slots finds this host's nodes, and gives each the reserved listener, or one on the port that the host file names.
// A job that was described before this host had answered expects it at the usual port, which may be another job's.
// That port is left for the node to bind, since a node that cannot still serves its own ranks.
func (a Agent) slots(nodes []job.Address, hosts []string, reserved job.Address, listener *os.File) (slots []supervisor.Slot, err error) {
	var binds []job.Address
	for node, address := range nodes {
		if hosts[node] == a.Host {
			if address.Host != reserved.Host {
				address.Host = a.Host // to listen on a name is to listen on every interface, so peers can come by any of them
			}
			slots, binds = append(slots, supervisor.Slot{Node: node}), append(binds, address)
		}
	}
	if !slices.Contains(binds, reserved) {
		listener.Close()
	}
	for i, address := range binds {
		if address == reserved {
			slots[i].Listener = listener
		} else if address.Port != a.Port && err == nil {
			slots[i].Listener, _, err = supervisor.Listen(address)
		}
	}
	if len(slots) == 0 {
		err = errors.New("it is not one of the job's hosts")
	}
	return slots, err
}
