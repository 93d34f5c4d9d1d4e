package desk

import (
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/treecache/internal/control"
)

// A healthy host can lose its stream. An ssh may drop, and srun stops passing input on to all nodes of a step once
// it has queued 2,048 blocks for one that is down. Such a host is deaf: it gets its orders, and is asked for its state, by way of the tree.

// NoteDeaf says that a host may be up, though orders do not reach it on its stream.
func (d *Desk) NoteDeaf(host string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, known := d.places[host]; known {
		d.noteDeaf(host)
	}
}

// noteDeaf needs d.mu.
func (d *Desk) noteDeaf(host string) {
	if _, known := d.deaf[host]; !known {
		d.deaf[host] = 0
	}
}

// owed returns the deaf hosts that lack the orders of that number, or have no stream on which to speak first.
func (d *Desk) owed(seq uint64) (hosts []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, told := range d.deaf {
		if told < seq || len(d.launch.Attached([]string{name})) == 0 {
			hosts = append(hosts, name)
		}
	}
	return hosts
}

// Relay serves the deaf hosts at each change of the orders, and every second, until end is closed. One that is found silent is dropped, so that it holds up no others.
func (d *Desk) Relay(end <-chan struct{}) {
	var answered []string
	for !d.closing.Load() {
		d.posting.Lock()
		line, posted := d.line, d.posted
		d.posting.Unlock()
		o, _ := control.ParseOrders(line)
		if due := d.owed(o.Seq); len(due) > 0 {
			heads := d.placesOf(answered)
			if len(heads) == 0 {
				heads = rand.Perm(len(d.names)) //nolint:gosec // no secret
			}
			answers := d.tree.Tell(heads, d.placesOf(due), o)
			answered = slices.DeleteFunc(due, func(name string) bool { return !d.hearDeaf(name, answers, o.Seq) })
		}
		select {
		case <-posted:
		case <-time.After(time.Second):
		case <-end:
			return
		}
	}
}

// hearDeaf reports whether a host has taken the orders of that number.
func (d *Desk) hearDeaf(name string, answers map[int]control.Answer, seq uint64) bool {
	shown := d.hearAnswer(name, answers)
	d.mu.Lock()
	defer d.mu.Unlock()
	if shown == control.Present {
		d.deaf[name] = seq
	} else if shown != control.Unknown {
		delete(d.deaf, name)
	}
	return shown == control.Present
}

func (d *Desk) isDeaf(host string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, is := d.deaf[host]
	return is
}
