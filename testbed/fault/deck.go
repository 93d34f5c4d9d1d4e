package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/treecache/testbed/fault/record"
	"kestrel.example/treecache/testbed/fault/rig"
)

// A card is a fault, and how many times it is in its deck.
type card struct {
	copies int
	play   func(*play) error
}

// A deck is shuffled and dealt one card at a time, so even a short job meets
// many kinds of fault. A job deals from two decks at once.
type deck struct {
	cards map[string]card
	// gap is the shortest wait after a fault. The longest is three times that.
	gap time.Duration
	// moves says that the deck's faults may move the root.
	moves bool
}

// The heavy deck takes nodes away. Its gap is the time that the ledger gets to replace a member.
var heavyDeck = deck{gap: time.Second, moves: true, cards: map[string]card{
	"crash":      {5, func(p *play) error { return p.crash(record.Crash, p.victims(1)) }},
	"power-loss": {3, func(p *play) error { return p.crash(record.PowerLoss, p.victims(1)) }},
	"tenth":      {2, func(p *play) error { return p.crash(record.Crash, p.victims(tenthOf(len(p.rig.Machines)))) }},
	"roots":      {1, (*play).killRoots},
	"kill-front": {1, breaking(record.KillMountProcess)},
	"pause":      {4, breaking(record.Pause)},
	"cut":        {2, breaking(record.Cut)},
	"cut-in":     {1, breaking(record.CutIn)},
	"cut-out":    {1, breaking(record.CutOut)},
	"firewall":   {1, breaking(record.Firewall)},
	"partition":  {2, (*play).partition},

	"most-members":   {1, (*play).killMostMembers},
	"all-members":    {1, (*play).restartMembers},
	"majority":       {1, (*play).restartMajority},
	"minority":       {1, func(p *play) error { return p.crash(record.Crash, p.minority()) }},
	"cut-minority":   {1, func(p *play) error { return p.cutOff(p.minority(), p.claimed) }},
	"split":          {1, (*play).split},
	"kill-namespace": {1, killing(record.KillNamespace)},
	"stall-disk":     {2, func(p *play) error { return p.stall(p.victims(1), p.rng.IntN(2) == 0) }},
	"stall-members":  {1, func(p *play) error { return p.stall(p.mostMembers(), false) }},
	"bad-disk":       {1, breaking(record.BadDisk)},
	"bad-root-disk":  {1, breakingRoot(record.BadDisk)},
	"mount-hang":     {1, breakingRoot(record.MountHang)},
	"mount-fail":     {1, breakingRoot(record.MountFail)},

	// These are dealt only by name.
	"kill-root-cache": {0, breakingRoot(record.KillCache)},
	"hang-front":      {0, breaking(record.HangMountProcess)},
	"halves":          {0, (*play).halves},
	"reboot-members":  {0, (*play).rebootMembers},
	"reboot-one":      {0, (*play).rebootOne},
	"moving-cut":      {0, (*play).moveCut},
	"forget-most":     {0, (*play).forgetMajority},
	"lose-caches":     {0, (*play).loseCaches},
	"wipe":            {0, (*play).wipe},
	"stall-root":      {0, func(p *play) error { return p.stall(p.machinesOf(p.shape.Load().root), false) }},
	"jam-root":        {0, func(p *play) error { return p.stall(p.machinesOf(p.shape.Load().root), true) }},
	"stall-interior":  {0, func(p *play) error { return p.stall(p.machinesOf(p.shape.Load().interior), false) }},
	"lossy-root":      {0, breakingRoot(record.LoseLarge)},
	"slow-root":       {0, breakingRoot(record.SlowLink)},
	"reads-hang":      {0, breakingRoot(record.ReadsHang)},
	"reads-fail":      {0, breakingRoot(record.ReadsFail)},
	"starved-root":    {0, breakingRoot(record.StarveCache)},
	"starved-node":    {0, breaking(record.StarveCache)},
	"storage-lag":     {0, (*play).lagStorage},
	"fail-in-stall":   {0, (*play).failRootInStall},
	"dead-link":       {0, (*play).partRootAndHead},
}}

// The light deck leaves every node healthy.
var lightDeck = deck{gap: 600 * time.Millisecond, cards: map[string]card{
	"kill-cache":     {8, breaking(record.KillCache)},
	"stop-cache":     {4, breaking(record.StopCache)},
	"stop-front":     {3, breaking(record.StopMountProcess)},
	"stop-node":      {2, breaking(record.StopNode)},
	"stop-namespace": {1, breaking(record.StopNamespace)},
	"slow-link":      {3, breaking(record.SlowLink)},
	"fill-disk":      {2, breaking(record.FillDisk)},
	"storage-stall":  {2, outage(record.StorageStall)},
	"storage-fail":   {1, outage(record.StorageFail)},
	"storage-away":   {1, outage(record.StorageAway)},
	"rewrite":        {3, change(record.Rewrite)},
	"delete":         {2, change(record.Delete)},
	"create":         {2, change(record.Create)},
	"swap":           {2, change(record.Swap)},
}}

// Names returns the names of all faults.
func Names() []string {
	return slices.Concat(slices.Sorted(maps.Keys(heavyDeck.cards)), slices.Sorted(maps.Keys(lightDeck.cards)))
}

func tenthOf(nodes int) int { return (nodes + 9) / 10 }

// longHold outlasts the deadline of promise 3.
const longHold = 33 * time.Second

// deal plays the card called first, if any, for longHold, and then d's cards until the calm.
func (r *run) deal(ctx context.Context, d deck, first string) (err error) {
	rng := rand.New(rand.NewPCG(r.World.Seed, uint64(d.gap)))
	var pile []string
	for _, name := range slices.Sorted(maps.Keys(d.cards)) {
		if len(r.Only) == 0 {
			pile = append(pile, slices.Repeat([]string{name}, d.cards[name].copies)...)
		} else if slices.Contains(r.Only, name) {
			pile = append(pile, name)
		}
	}
	playCard := func(name string, hold time.Duration) error {
		if time.Sleep(between(rng, d.gap, 3*d.gap)); r.left() < calm {
			return nil
		}
		if d.moves {
			if _, err := r.survey(ctx, nil); err != nil {
				return err
			}
		}
		// Each play has its own generator, so what it draws cannot shift later cards.
		p := &play{run: r, ctx: ctx, rng: rand.New(rand.NewPCG(rng.Uint64(), 0)), hold: hold}
		defer p.release()
		if err := cardNamed(name).play(p); err != nil {
			return fmt.Errorf("fault %q: %w", name, err)
		}
		return nil
	}
	if first != "" {
		err = playCard(first, longHold)
	}
	for i := 0; len(pile) > 0 && r.left() >= calm && err == nil; i++ {
		if i%len(pile) == 0 {
			rng.Shuffle(len(pile), func(a, b int) { pile[a], pile[b] = pile[b], pile[a] })
		}
		err = playCard(pile[i%len(pile)], cmp.Or(r.Hold, between(rng, d.gap/5, 4*d.gap)))
	}
	return err
}

func cardNamed(name string) card {
	if c, ok := heavyDeck.cards[name]; ok {
		return c
	}
	return lightDeck.cards[name]
}

func between(rng *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(rng.Int64N(int64(high-low)))
}

// A play is one card being played.
type play struct {
	*run
	ctx  context.Context
	rng  *rand.Rand
	hold time.Duration
	// comesBackWith applies to the machines that it crashes.
	comesBackWith comeback
	// claimed are the machines that this play may break.
	claimed []*rig.Machine
}

// claim takes the machine of a node, unless a play has it.
func (p *play) claim(node int) bool {
	m := p.rig.MachineOf(node)
	if !p.claims[m.Number].TryLock() {
		return false
	}
	p.claimed = append(p.claimed, m)
	return true
}

// insistOn claims the machine of a node, once no other play has it.
func (p *play) insistOn(node int) *rig.Machine {
	m := p.rig.MachineOf(node)
	for !slices.Contains(p.claimed, m) && !p.claim(node) {
		time.Sleep(10 * time.Millisecond)
	}
	return m
}

// machinesOf insists on the machines of nodes, and returns all that the play has.
func (p *play) machinesOf(nodes ...int) []*rig.Machine {
	for _, node := range nodes {
		p.insistOn(node)
	}
	return p.claimed
}

// mostMembers claims a bare majority of the ledger's members.
func (p *play) mostMembers() []*rig.Machine {
	members := slices.Clone(p.shape.Load().members)
	p.rng.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	return p.machinesOf(members[:len(members)/2+1]...)
}

// minority claims as many machines as are still fewer than half, and first those
// that the job can least spare: the root's, then the other members'.
func (p *play) minority() []*rig.Machine {
	s := p.shape.Load()
	for _, node := range slices.Concat([]int{s.root}, s.members, p.rng.Perm(p.Nodes)) {
		if len(p.claimed) < (len(p.rig.Machines)-1)/2 {
			p.insistOn(node)
		}
	}
	return p.claimed
}

func (p *play) release() {
	for _, m := range p.claimed {
		p.claims[m.Number].Unlock()
	}
}

// victims claims n machines. The first is most often the root or the busiest interior node.
func (p *play) victims(n int) []*rig.Machine {
	s := p.shape.Load()
	p.claim([]int{s.root, s.root, s.interior, p.rng.IntN(p.Nodes), p.rng.IntN(p.Nodes)}[p.rng.IntN(5)])
	for len(p.claimed) < n {
		p.claim(p.rng.IntN(p.Nodes))
	}
	return p.claimed
}

// event begins the record of a fault on these machines.
func (p *play) event(kind record.Kind, machines ...*rig.Machine) record.Event {
	e := record.Event{Kind: kind, Start: record.Now()}
	for _, m := range machines {
		if e.Nodes = append(e.Nodes, m.Nodes...); slices.Contains(m.Nodes, p.shape.Load().root) {
			e.Note = "root"
		}
	}
	return e
}

// end writes e to the timeline. A fault that could not be undone has no end.
func (p *play) end(e record.Event, err error) error {
	if err == nil {
		e.End = record.Now()
		p.healed.Store(time.Now().UnixNano())
	}
	return errors.Join(err, p.timeline.Add(e))
}
