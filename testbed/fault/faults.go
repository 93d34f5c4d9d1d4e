package fault

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/fault/record"
	"kestrel.example/treecache/testbed/fault/rig"
	"kestrel.example/treecache/testbed/fault/world"
	"kestrel.example/treecache/testbed/standin"
)

const slowMegabits = 8

// errNoProcess means that the process to be hit was being replaced just then, or that the job has none.
var errNoProcess = errors.New("no such process")

// inject starts a fault on one machine. Its Undo is nil if the product has to undo it.
func inject(kind record.Kind, m *rig.Machine) (rig.Undo, error) {
	signal := func(which rig.Process, sig unix.Signal) (rig.Undo, error) {
		if !m.Signal(which, sig) {
			return nil, errNoProcess
		}
		return nil, nil
	}
	switch kind {
	case record.KillCache:
		return signal(rig.CacheProcess, unix.SIGKILL)
	case record.StopCache:
		return signal(rig.CacheProcess, unix.SIGSTOP)
	case record.StarveCache:
		return m.Starve(rig.CacheProcess), nil
	case record.KillMountProcess:
		return signal(rig.MountProcess, unix.SIGKILL)
	case record.StopMountProcess:
		return signal(rig.MountProcess, unix.SIGSTOP)
	case record.HangMountProcess:
		return nil, m.Hang(rig.MountProcess)
	case record.StopNode:
		m.Signal(rig.Supervisor, unix.SIGSTOP)
		return signal(rig.MountProcess, unix.SIGSTOP)
	case record.KillNamespace:
		return signal(rig.NamespaceProcess, unix.SIGKILL)
	case record.StopNamespace:
		return signal(rig.NamespaceProcess, unix.SIGSTOP)
	case record.Crash:
		return nil, m.Kill()
	case record.PowerLoss: // a crash that closes no connection
		undo, err := rig.Drop(m.Inbound(), m.Outbound())
		return undo, errors.Join(err, m.Kill(), m.Reboot())
	case record.Pause:
		return m.Pause()
	case record.FillDisk:
		return m.Fill()
	case record.BadDisk:
		return m.FailWrites(), nil
	case record.MountHang:
		return m.BreakMount(standin.Stall), nil
	case record.MountFail:
		return m.BreakMount(standin.Fail), nil
	case record.ReadsHang:
		return m.BreakMount(standin.StallReads), nil
	case record.ReadsFail:
		return m.BreakMount(standin.FailReads), nil
	case record.Cut:
		return rig.Drop(m.Inbound(), m.Outbound())
	case record.CutIn:
		return rig.Drop(m.Inbound())
	case record.CutOut:
		return rig.Drop(m.Outbound())
	case record.Firewall:
		return rig.Drop(m.Callers())
	case record.LoseLarge:
		return m.LoseLarge()
	case record.SlowLink:
		return m.Slow(slowMegabits)
	}
	return nil, fmt.Errorf("%q is not a fault of one machine", kind)
}

// undoLater ends a fault after the play's hold.
func (p *play) undoLater(undo rig.Undo, err error) error {
	if err != nil || undo == nil {
		return err
	}
	time.Sleep(p.hold)
	return undo()
}

func breaking(kind record.Kind) func(*play) error {
	return func(p *play) error { return p.hit(kind, p.victims(1)[0]) }
}

func breakingRoot(kind record.Kind) func(*play) error {
	return func(p *play) error { return p.hit(kind, p.insistOn(p.shape.Load().root)) }
}

func (p *play) hit(kind record.Kind, m *rig.Machine) error {
	e := p.event(kind, m)
	err := p.undoLater(inject(kind, m))
	if errors.Is(err, errNoProcess) {
		return nil
	}
	return p.end(e, err)
}

// partRootAndHead kills the one link between the root and the node that has most below it.
func (p *play) partRootAndHead() error {
	root, head := p.insistOn(p.shape.Load().root), p.insistOn(p.shape.Load().interior)
	e := p.event(record.DeadLink, root, head)
	return p.end(e, p.undoLater(rig.Drop(root.Towards(head), head.Towards(root))))
}

// stall stalls the disks of machines, if they are of a kind that can.
func (p *play) stall(machines []*rig.Machine, jammed bool) error {
	if !p.Disk.CanStall() {
		return nil
	}
	e := p.event(record.StallDisk, machines...)
	var all errgroup.Group
	for _, m := range machines {
		all.Go(func() error { return m.Stall(p.hold, jammed) })
	}
	return p.end(e, all.Wait())
}

func (p *play) killMostMembers() error { return p.killMembers(p.mostMembers()) }

// restartMembers crashes the root and its standbys, and reboots them on their old disks.
func (p *play) restartMembers() error {
	p.comesBackWith, p.hold = oldDisk, min(p.hold, 4*time.Second)
	return p.killMembers(p.machinesOf(p.shape.Load().members...))
}

// rebootMembers does the same with empty disks, and takes 13 s with the deck's gap.
func (p *play) rebootMembers() error {
	p.comesBackWith, p.hold = emptyDisk, 2*time.Second
	until := time.Now().Add(11 * time.Second)
	err := p.killMembers(p.machinesOf(p.shape.Load().members...))
	time.Sleep(min(time.Until(until), p.left()))
	return err
}

// rebootOne crashes the last machine, which is no standby of the root, and reboots it with an empty disk.
func (p *play) rebootOne() error {
	p.comesBackWith, p.hold = emptyDisk, time.Second
	until := time.Now().Add(7 * time.Second)
	err := p.crash(record.Crash, p.machinesOf(p.Nodes-1))
	time.Sleep(min(time.Until(until), p.left()))
	return err
}

// restartMajority crashes just over half of the machines, which soon come back.
func (p *play) restartMajority() error {
	p.hold = min(p.hold, 4*time.Second)
	return p.killMembers(p.victims(len(p.rig.Machines)/2 + 1))
}

// loseCaches restarts every node twice with its ledger but no cache, which leaves each item one fetch.
func (p *play) loseCaches() error {
	p.comesBackWith, p.hold = onlyMemory, time.Second
	all := p.machinesOf(p.rng.Perm(p.Nodes)...)
	if err := p.crash(record.Crash, all); err != nil {
		return err
	}
	return p.crash(record.Crash, all)
}

// forgetMajority reboots just over half of the machines. Fetching must then stop for good,
// so the fault never ends, and the ranks that are left must get explicit errors.
func (p *play) forgetMajority() error {
	p.wiped = true
	machines := p.victims(len(p.rig.Machines)/2 + 1)
	err := p.timeline.Add(p.event(record.Wipe))
	for _, m := range machines {
		err = errors.Join(err, m.Kill(), m.Restore(nil))
	}
	time.Sleep(3 * time.Second) // for the fetches that had been granted
	before := len(p.storage.Counts().Files)
	_ = p.rig.Start(p.ctx, machines, func(m *rig.Machine) error { return p.startRanks(p.ctx, m) }) // they may refuse
	time.Sleep(p.left())
	if more := len(p.storage.Counts().Files) - before; more > 0 {
		err = errors.Join(err, fmt.Errorf("%d files were fetched after most nodes had forgotten", more))
	}
	return err
}

// wipe restarts every machine with an empty disk, four times. The job need not go
// on, so the fault never ends, but whatever it does must keep the promises.
func (p *play) wipe() error {
	const life = 4 * time.Second
	p.wiped = true
	err := p.timeline.Add(p.event(record.Wipe))
	for range 4 {
		for _, m := range p.machinesOf(p.rng.Perm(p.Nodes)...) {
			err = errors.Join(err, m.Kill(), m.Restore(nil))
		}
		ctx, cancel := context.WithTimeout(p.ctx, life)
		p.start = record.Now()                                                                           // so that ranks want the first files again
		_ = p.rig.Start(ctx, p.rig.Machines, func(m *rig.Machine) error { return p.startRanks(ctx, m) }) // they may refuse
		<-ctx.Done()
		cancel()
	}
	for _, m := range p.rig.Machines {
		err = errors.Join(err, m.Kill())
	}
	return err
}

// killMembers crashes machines that have most of the ledger's members. If they are half
// of the job, they keep their memory, since it need not outlive the loss of that.
func (p *play) killMembers(machines []*rig.Machine) error {
	if 2*len(machines) >= len(p.rig.Machines) {
		p.comesBackWith = oldMemory
	}
	before := p.shape.Load()
	err := p.crash(record.Crash, machines)
	// The deck's gap is for recruiting, which starts with the new root. An old one
	// that has survived takes a moment to notice that it has no majority.
	const noticesWithin = 3 * time.Second
	for until := time.Now().Add(noticesWithin); err == nil; time.Sleep(50 * time.Millisecond) {
		if _, err = p.survey(p.ctx, nil); p.shape.Load().term > before.term || time.Now().After(until) {
			break
		}
	}
	return err
}

// halves cuts off half of the machines, and leaves the ledger's members with the rest.
func (p *play) halves() error {
	members := p.shape.Load().members
	for _, i := range p.rng.Perm(len(p.rig.Machines)) {
		m := p.rig.Machines[i]
		if 2*len(p.claimed) < len(p.rig.Machines) && !slices.ContainsFunc(m.Nodes, func(n int) bool { return slices.Contains(members, n) }) {
			p.insistOn(m.Nodes[0])
		}
	}
	return p.cutOff(p.claimed, p.claimed)
}

// split cuts the machines into any two halves. If they are equal, neither need carry on.
func (p *play) split() error {
	side := p.victims(len(p.rig.Machines) / 2)
	if 2*len(side) < len(p.rig.Machines) {
		return p.cutOff(side, side)
	}
	return p.cutOff(side, p.rig.Machines)
}

// partition cuts off up to a third of the machines.
func (p *play) partition() error {
	side := p.victims(1 + p.rng.IntN(max(1, len(p.rig.Machines)/3)))
	return p.cutOff(side, side)
}

// cutOff leaves the machines of side able to reach only each other, which may harm those of hurt.
func (p *play) cutOff(side, hurt []*rig.Machine) error {
	e := p.event(record.Partition, hurt...)
	return p.end(e, p.undoLater(separate(side, p.others(side))))
}

// moveCut cuts off a minority, which falls behind. Then another machine reboots with an empty disk,
// on that side. If it voted they would be a majority, so with an odd number of machines nothing may be fetched.
func (p *play) moveCut() error {
	const lead, settling = 6 * time.Second, 3 * time.Second
	side := slices.Clone(p.minority())
	others := p.others(side)
	mover, rest := others[:1], others[1:]
	p.insistOn(mover[0].Nodes[0])

	first := p.event(record.Partition, side...)
	joinSides, sidesErr := separate(side, rest)
	joinMover, moverErr := separate(side, mover)
	if err := errors.Join(sidesErr, moverErr); err != nil {
		return err
	}
	time.Sleep(lead)

	second := p.event(record.Partition, p.rig.Machines...)
	joinRest, err := separate(mover, rest)
	if err := errors.Join(err, mover[0].Kill(), mover[0].Restore(nil), joinMover()); err != nil {
		return err
	}
	var restart errgroup.Group
	restart.Go(func() error {
		return p.rig.Start(p.ctx, mover, func(m *rig.Machine) error { return p.startRanks(p.ctx, m) })
	})
	time.Sleep(settling) // for the fetches that had been granted
	before := p.storage.Counts().Ops.Reads
	time.Sleep(2 * lead)
	if more := p.storage.Counts().Ops.Reads - before; more > 0 {
		err = fmt.Errorf("storage served %d reads while no side had a majority with its memory", more)
	}
	return errors.Join(err, p.end(first, errors.Join(joinSides(), joinRest())), p.end(second, restart.Wait()))
}

// others returns the machines that are not among some.
func (p *play) others(some []*rig.Machine) []*rig.Machine {
	return slices.DeleteFunc(slices.Clone(p.rig.Machines), func(m *rig.Machine) bool { return slices.Contains(some, m) })
}

// separate drops all packets between two sets of machines.
func separate(these, those []*rig.Machine) (rig.Undo, error) {
	var flows []rig.Flow
	for _, a := range these {
		for _, b := range those {
			flows = append(flows, a.Towards(b), b.Towards(a))
		}
	}
	return rig.Drop(flows...)
}

func (p *play) crash(kind record.Kind, machines []*rig.Machine) error {
	e := p.event(kind, machines...)
	var all errgroup.Group
	for _, m := range machines {
		all.Go(func() error {
			undo, err := inject(kind, m)
			if time.Sleep(p.hold); err != nil || undo == nil {
				return err
			}
			return undo()
		})
	}
	if err := all.Wait(); err != nil {
		return p.end(e, err)
	}
	return p.revive(e)
}

// arrive starts the machines that missed the launch.
func (p *play) arrive() error {
	e := p.event(record.Crash, p.absent()...)
	e.Start, e.Note = p.start, "absent"
	time.Sleep(p.hold)
	return p.revive(e)
}

// killing kills a process that ranks cannot do without, and later restarts the node.
func killing(kind record.Kind) func(*play) error {
	return func(p *play) error {
		m := p.victims(1)[0]
		e := p.event(kind, m)
		if _, err := inject(kind, m); errors.Is(err, errNoProcess) {
			return nil
		}
		time.Sleep(p.hold)
		if err := m.Kill(); err != nil {
			return p.end(e, err)
		}
		return p.revive(e)
	}
}

// killRoots kills root after root, more than a ledger of five could spare, and only then restarts them.
func (p *play) killRoots() (err error) {
	const replacement = 3 * time.Second
	var events []record.Event
	for len(events) < min(4, len(p.rig.Machines)/3) && p.left() > calm && err == nil {
		root := p.insistOn(p.shape.Load().root)
		events = append(events, p.event(record.Crash, root))
		if err = root.Kill(); err == nil {
			_, err = p.survey(p.ctx, p.claimed)
		}
		time.Sleep(replacement)
		if err == nil {
			_, err = p.survey(p.ctx, p.claimed)
		}
	}
	time.Sleep(min(p.hold, p.left()-calm))
	for _, e := range events {
		err = errors.Join(err, p.revive(e))
	}
	return err
}

// revive restarts the machines of e, each with some kind of disk, and ends e.
func (p *play) revive(e record.Event) error {
	var all errgroup.Group
	for nodes := range slices.Chunk(e.Nodes, p.rig.PerMachine) {
		m := p.rig.MachineOf(nodes[0])
		disk, undo, err := p.swapDisk(m)
		e.Note = strings.TrimSpace(fmt.Sprintf("%s %s-disk", e.Note, disk))
		all.Go(func() error {
			if err == nil {
				err = m.Start(p.ctx)
			}
			if err == nil {
				err = p.startRanks(p.ctx, m)
			}
			if undo != nil {
				err = errors.Join(err, undo())
			}
			return err
		})
	}
	return p.end(e, all.Wait())
}

// A comeback is what a crashed machine finds when it starts again.
type comeback int

const (
	anyDisk    comeback = iota // drawn at random
	emptyDisk                  // nothing
	oldDisk                    // its disk as it left it
	oldMemory                  // and its memory too: only its processes were killed
	onlyMemory                 // its memory, but an empty disk
)

// swapDisk decides what a machine finds on its disk when it comes back.
func (p *play) swapDisk(m *rig.Machine) (name string, undo rig.Undo, err error) {
	now, err := m.Image()
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // it may never have run
		return "", nil, err
	}
	earlier, crashedBefore := p.earlier[m.Number]
	p.earlier[m.Number] = now
	switch roll := p.rng.IntN(7); {
	case p.comesBackWith == oldMemory:
		return "old", nil, nil
	case p.comesBackWith == onlyMemory:
		return "empty", nil, m.EmptyDisk()
	case p.comesBackWith == oldDisk:
		return "old", nil, m.Reboot()
	case p.comesBackWith == emptyDisk, roll == 0:
		return "empty", nil, m.Restore(nil)
	case roll == 1:
		return "foreign", nil, m.Restore(p.foreign)
	case roll == 2 && !p.Disk.CanStall(): // a full ext4 has no room even for a directory
		err = m.Restore(nil)
		undo, fillErr := m.Fill()
		return "full", undo, errors.Join(err, fillErr)
	case roll <= 4:
		return "damaged", nil, m.Restore(now.Damaged(p.rng.Uint64()))
	case roll == 5 && crashedBefore:
		return "rolled-back", nil, m.Restore(earlier)
	}
	return "old", nil, nil
}

var modes = map[record.Kind]standin.Mode{
	record.StorageStall: standin.Stall, record.StorageFail: standin.Fail, record.StorageAway: standin.Away,
	record.StorageLag: standin.StallReads,
}

func outage(kind record.Kind) func(*play) error {
	return func(p *play) error {
		if !p.storageClaim.TryLock() {
			return nil
		}
		defer p.storageClaim.Unlock()
		e := p.event(kind)
		p.storage.SetMode(modes[kind])
		time.Sleep(p.hold)
		p.storage.SetMode(standin.Up)
		return p.end(e, nil)
	}
}

// failRootInStall has the root's mount fail just as storage begins a stall that is too short to excuse an error.
func (p *play) failRootInStall() error {
	root, stall := p.insistOn(p.shape.Load().root), p.event(record.StorageStall)
	var all errgroup.Group
	all.Go(func() error { return p.hit(record.MountFail, root) })
	var undos []rig.Undo
	for _, m := range p.rig.Machines { // a stall of the server itself would hold up the root's failures too
		if m != root {
			undos = append(undos, m.BreakMount(standin.Stall))
		}
	}
	time.Sleep(10 * time.Second)
	for _, undo := range undos {
		all.Go(undo)
	}
	return errors.Join(p.end(stall, nil), all.Wait())
}

// lagStorage is an outage of reads that is too short to excuse an error.
func (p *play) lagStorage() error {
	p.hold = min(p.hold, 10*time.Second)
	return outage(record.StorageLag)(p)
}

// change alters a group that ranks have read, are reading, or are about to read.
func change(kind record.Kind) func(*play) error {
	return func(p *play) (err error) {
		frontier := int(float64(record.Now()-p.start) / float64(p.World.Seconds) * float64(p.world.Groups))
		g := max(0, frontier-2+p.rng.IntN(5))
		for p.changed[g] {
			g++
		}
		if g >= p.world.Groups {
			return nil
		}
		p.changed[g] = true
		e := p.event(kind)
		e.Path, err = p.world.Apply(p.disk, world.Change(kind), g)
		return p.end(e, err)
	}
}
