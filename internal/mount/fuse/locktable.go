package fuse

import (
	"slices"
	"sync"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"

	"kestrel.example/treecache/internal/sys/procfs"
)

// A holder is who has a lock of fcntl's.
type holder struct {
	// owner is the kernel's name for the process, or with ofOpenFile for the open file.
	owner      uint64
	ofOpenFile bool
	// by numbers its process as the kernel's requests do.
	by procfs.Descriptor
}

// follows reports whether h shows that the open file of old is gone from its descriptor.
func (h holder) follows(old holder) bool {
	return h.ofOpenFile && old.ofOpenFile && h.by == old.by && h.owner != old.owner
}

// A sharedLock covers the bytes from first to last of the inode with ID file.
type sharedLock struct {
	file, first, last uint64
	holder
}

// A keptLock is one in the table.
type keptLock struct {
	sharedLock
	cell cell
}

// A lockTable has the shared locks of fcntl, only so that F_GETLK can show them. It outlives the mount process.
//
// To hear of a close would cost a request at each one, of every file. So a lock stays here until /proc shows that its descriptor is closed.
type lockTable struct {
	// recent spares a look at each call of a program that locks a file again and again, as SQLite does.
	recent *lru.Cache[ownedFile, holder]

	mu     sync.Mutex // guards the fields below
	byFile map[uint64][]*keptLock
	cells  slab
	// count is that of the locks, and swept what it was after the last sweep.
	count, swept int
}

type ownedFile struct{ owner, file uint64 }

// leastSweep is how many locks are worth a sweep.
const leastSweep = 1024

func newLockTable(st *state) *lockTable {
	t := &lockTable{byFile: map[uint64][]*keptLock{}, cells: slab{state: st, kind: lockCells}}
	t.recent, _ = lru.New[ownedFile, holder](leastSweep) // fails only for a size below 1
	for _, c := range t.cells.inherit() {
		t.index(*(*sharedLock)(unsafe.Pointer(&c.body()[0])), c)
	}
	return t
}

func (t *lockTable) index(l sharedLock, c cell) {
	t.byFile[l.file] = append(t.byFile[l.file], &keptLock{l, c})
	t.count++
}

func (t *lockTable) add(l sharedLock) {
	t.index(l, t.cells.put(unsafe.Slice((*byte)(unsafe.Pointer(&l)), unsafe.Sizeof(l)), 0, 0))
}

func (t *lockTable) remove(k *keptLock) {
	locks := t.byFile[k.file]
	i := slices.Index(locks, k)
	if i < 0 {
		return
	}
	if t.byFile[k.file] = slices.Delete(locks, i, i+1); len(locks) == 1 {
		delete(t.byFile, k.file)
	}
	t.cells.free(k.cell)
	t.count--
}

// matching returns the locks on a file that pass a test.
func (t *lockTable) matching(file uint64, test func(*keptLock) bool) (found []*keptLock) {
	for _, k := range t.byFile[file] {
		if test(k) {
			found = append(found, k)
		}
	}
	return found
}

func (l sharedLock) overlaps(other sharedLock) bool {
	return l.first <= other.last && other.first <= l.last
}

// lock joins l with those of its holder that it touches. It returns all locks if they are due for a sweep.
// Like unlock it adds before it removes, so that a mount process that dies between the two loses nothing.
func (t *lockTable) lock(l sharedLock) (toSweep []*keptLock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	replaced := t.matching(l.file, func(k *keptLock) bool {
		if k.holder != l.holder || k.first > l.last+1 || l.first > k.last+1 {
			return l.follows(k.holder)
		}
		l.first, l.last = min(l.first, k.first), max(l.last, k.last)
		return true
	})
	t.add(l)
	for _, k := range replaced {
		t.remove(k)
	}
	if t.count >= max(2*t.swept, leastSweep) {
		t.swept = t.count
		for _, locks := range t.byFile {
			toSweep = append(toSweep, locks...)
		}
	}
	return toSweep
}

// unlock takes l's bytes out of its owner's locks.
func (t *lockTable) unlock(l sharedLock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, k := range t.matching(l.file, func(k *keptLock) bool { return k.owner == l.owner && k.overlaps(l) }) {
		if k.first < l.first {
			t.add(sharedLock{k.file, k.first, l.first - 1, k.holder})
		}
		if k.last > l.last {
			t.add(sharedLock{k.file, l.last + 1, k.last, k.holder})
		}
		t.remove(k)
	}
}

// inTheWay returns the locks that would keep l from being exclusive, if they are still held.
func (t *lockTable) inTheWay(l sharedLock) []*keptLock {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.matching(l.file, func(k *keptLock) bool { return k.owner != l.owner && k.overlaps(l) && !l.follows(k.holder) })
}

// drop removes a lock whose descriptor is closed.
func (t *lockTable) drop(k *keptLock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.remove(k)
	t.swept = min(t.swept, t.count)
}
