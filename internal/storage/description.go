package storage

import (
	"maps"
	"path"
	"strings"

	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/sys/fstype"
)

// A description is what the planner has found of the job's mounts. A root goes by it: its own table
// cannot tell it that an empty directory is the mount point of storage that it has never had.
type description struct {
	// storage holds the mounts of shared storage, but those that an automounter looks after.
	storage map[string]*mount
	flaws   map[string]string // see clocks
}

func describe(table mountTable, flaws map[string]string) description {
	d := description{map[string]*mount{}, flaws}
	for point, m := range table {
		if m.class == shared && !m.lost && point != "/" && !table.covering(path.Dir(point)).automounter() {
			d.storage[point] = m
		}
	}
	return d
}

// Lacks reports whether name is on storage of the job's that this machine has never had. So may
// every node, if only the planner has it. It does not touch storage.
func (r *Reader) Lacks(name string) bool {
	table, err := r.mounts.current()
	return err == nil && table.covering(table.followLocalLinks(name)).absent
}

// apply returns this machine's table as the job has it. first is that table as it was earlier in the job.
// Where it differs from the job's, this machine can validate nothing, but another may.
func (d description) apply(first, now mountTable) mountTable {
	if now == nil {
		return nil
	}
	table := maps.Clone(now)
	for point, m := range now {
		if planned := d.onlyPartOf(m); planned != nil {
			m.plannedAt.Store(&planned.point)
		}
		switch covered := first.covering(point); {
		case d.flaws[point] != "" && m.class == shared:
			table[point] = &mount{point: point, fsType: m.fsType, class: unprovable, Client: fstype.Client{Flaw: d.flaws[point]}}
		case d.expects(m, first):
		case m.lost:
			delete(table, point)
		case covered.class == shared || m.class == shared || d.around(point) != nil:
			table[point] = &mount{point: point, fsType: m.fsType, class: shared, lost: true, late: true}
		case m.class == local:
			table[point] = &mount{point: point, fsType: m.fsType, class: local, lost: true, late: true}
		}
	}
	for point, m := range d.storage {
		if !now.shows(m) {
			table[point] = &mount{point: point, fsType: m.fsType, class: shared, lost: true, absent: now[point] == nil || !now[point].lost}
		}
	}
	return table
}

// onlyPartOf returns the one mount of the planner's that is a part of m, or nil. Every root must give its files the same volume.
func (d description) onlyPartOf(m *mount) (part *mount) {
	if m.class != shared || d.storage[m.point] != nil {
		return nil
	}
	for point, planned := range d.storage {
		if strings.HasPrefix(point, m.point+"/") && planned.fsType == m.fsType && planned.origin == m.originOf(point) {
			if part != nil {
				return nil
			}
			part = planned
		}
	}
	return part
}

// expects reports whether m is where the job has a mount, or could hide nothing of the job's.
func (d description) expects(m *mount, first mountTable) bool {
	was := first[m.point]
	switch {
	case m.automatic, m.class == own, m.class == pseudo:
		return true
	case d.storage[m.point] != nil && (was == nil || was.class == local): // it has come late to this machine
		return true
	case m.class == shared && d.storage[m.point] == nil && d.around(m.point) != nil:
		return false
	}
	return was != nil && (m.lost || m.identity == was.identity)
}

// around returns the job's storage that holds name, if it is not an automounter's.
func (d description) around(name string) *mount {
	for ; name != "/"; name = path.Dir(name) {
		if m := d.storage[name]; m != nil && m.automounter() {
			return nil
		} else if m != nil {
			return m
		}
	}
	return nil
}

// shows reports whether t has what the planner had as m. Another machine may have it by another
// protocol or address, as a part of a larger mount, or only in parts.
func (t mountTable) shows(m *mount) bool {
	if at := t.covering(m.point); at.class != local && (at.point == m.point || at.automounter() || at.class != shared ||
		at.fsType == m.fsType && at.originOf(m.point) == m.origin) {
		return true
	}
	for point, part := range t {
		if part.class == shared && strings.HasPrefix(point, m.point+"/") && (m.automounter() || part.origin == m.originOf(point)) {
			return true
		}
	}
	return false
}

func (d description) appendMounts(w wire.Writer) wire.Writer {
	w = w.Uint(uint64(len(d.storage)))
	for _, m := range d.storage {
		w = w.Text(m.point).Text(m.fsType).Text(m.origin)
	}
	w = w.Uint(uint64(len(d.flaws)))
	for point, flaw := range d.flaws {
		w = w.Text(point).Text(flaw)
	}
	return w
}

func readDescription(r *wire.Reader) description {
	d := description{map[string]*mount{}, map[string]string{}}
	for range r.Count() {
		m := &mount{point: r.Text(), fsType: r.Text(), origin: r.Text(), class: shared}
		d.storage[m.point] = m
	}
	for range r.Count() {
		point := r.Text()
		d.flaws[point] = r.Text()
	}
	return d
}
