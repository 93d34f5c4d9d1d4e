package probe

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"

	"kestrel.example/treecache/testbed/fault/record"
	"kestrel.example/treecache/testbed/fault/world"
	"kestrel.example/treecache/testbed/seeded"
)

const (
	maxRead = 256 << 10
	// freshFor is how many seconds' worth of the world counts as new.
	freshFor = 1.0
)

var (
	readWays  = []string{"pread", "pread", "pread", direct, mapped}
	writeWays = slices.Sorted(maps.Keys(writes))
)

// A picker chooses questions. A frontier moves through the world as time passes.
// Most questions are about what it has just reached, which storage has yet to
// serve. The rest are about anything behind it, which the node may have evicted.
type picker struct {
	*world.World
	rng     *rand.Rand
	elapsed float64
}

// among returns one of n things that the frontier has reached.
func (p picker) among(n int64, oldPercent int) int64 {
	from := max(0, p.elapsed-freshFor)
	if p.rng.IntN(100) < oldPercent {
		from = 0
	}
	at := from + p.rng.Float64()*(p.elapsed-from)
	return min(n-1, int64(at/float64(p.Seconds)*float64(n)))
}

func (p picker) pick() record.Call {
	i := int(p.among(int64(p.Stack.Files), 30))
	f := world.File(p.Stack, i)
	switch roll := p.rng.IntN(100); {
	case roll < 40:
		return p.read(f, p.rng.Int64N(f.Size/maxRead+1)*maxRead)
	case roll < 50:
		per := p.Input.Bytes/int64(p.Input.Files) + 1
		at := p.among(p.Input.Bytes, 25)
		f = world.File(p.Input, int(at/per))
		return p.read(f, int64(float64(at%per)/float64(per)*float64(f.Size)))
	case roll < 58:
		return record.Call{Op: record.Stat, Path: f.Path}
	case roll < 73:
		return p.miss(path.Join(string(p.Stack.Kind), p.Stack.Missing(i, 0)))
	case roll < 80:
		return record.Call{Op: record.List, Path: path.Dir(f.Path)}
	case roll < 83:
		return record.Call{Op: record.Write, How: writeWays[p.rng.IntN(len(writeWays))], Path: f.Path}
	}
	return p.pickLive(p.Group(int(p.among(int64(p.Groups), 40))))
}

func (p picker) pickLive(g world.Group) record.Call {
	i := p.rng.IntN(len(g.Files))
	f := g.Files[i]
	f.Path = p.oneOf(f.Path, []string{g.HardLink, g.Symlink, path.Join(g.Alias, path.Base(f.Path))}[i])
	switch p.rng.IntN(7) {
	case 0:
		return p.miss(p.oneOf(g.Absent, g.Dangling))
	case 1:
		return record.Call{Op: record.List, Path: p.oneOf(g.Dir, g.Alias)}
	case 2:
		return record.Call{Op: record.Stat, Path: f.Path}
	case 3:
		return record.Call{Op: record.Readlink, Path: p.oneOf(g.Alias, g.Symlink, g.Dangling)}
	}
	return p.read(f, p.rng.Int64N(f.Size))
}

func (p picker) oneOf(paths ...string) string { return paths[p.rng.IntN(len(paths))] }

func (p picker) miss(name string) record.Call {
	if p.rng.IntN(2) == 0 {
		return record.Call{Op: record.Stat, Path: name}
	}
	return record.Call{Op: record.Read, How: "pread", Path: name, Length: pageSize}
}

func (p picker) read(f seeded.File, near int64) record.Call {
	how := readWays[p.rng.IntN(len(readWays))]
	return record.Call{Op: record.Read, How: how, Path: f.Path, Offset: near / pageSize * pageSize, Length: maxRead}
}
