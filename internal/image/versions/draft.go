package versions

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/owned"
)

// A Draft is a version that is being written.
type Draft struct {
	*os.File
	// Readers may read it once it is published. Until then only the user can.
	Readers Readers
	// Previous is the version that was present at the start, or the newest if the name led to
	// none. It is nil if the user had none.
	Previous *os.File

	store   store
	madeDir bool
	// name is the draft's in the store, and "" once it is no longer the draft's to remove.
	name string
	// began is when it was made, and version is its name once it is one.
	began   time.Time
	version string
	// follows is the name of the version that was present at the start.
	follows string
	// inherits says that Readers are the last save's.
	inherits bool
	// renamed says that the version is in another store, as after a mv of the name.
	renamed bool
	// release ends the signs that the draft is in use.
	release func()
}

// NewDraft creates the next version of file, for a group that is given by name or number, for
// Everyone, for Nobody, or with "", for the readers of the last save. It refuses a file that could
// not be replaced without harm.
func NewDraft(file, group string) (*Draft, error) {
	if err := replaceable(file); err != nil {
		return nil, err
	}
	_, absent := os.Lstat(Dir(file))
	dir, err := owned.Make(Dir(file))
	if errors.Is(err, owned.ErrForeign) {
		err = fmt.Errorf("%w: choose another name", err)
	}
	if err != nil {
		return nil, err
	}
	d := &Draft{store: store{dir, file}, madeDir: absent != nil, began: time.Now(), release: func() {}}
	if err := d.create(group); err != nil {
		d.Discard()
		return nil, err
	}
	return d, nil
}

func (d *Draft) create(group string) (err error) {
	if err := d.store.claim(); err != nil {
		return err
	}
	d.inherits = group == ""
	if d.follows, err = present(d.store.file); err != nil {
		return err
	}
	if err := d.openPrevious(); err != nil {
		return err
	}
	if d.Readers, err = d.chooseReaders(group); err != nil {
		return err
	}
	name := rand.Text() + string(partial)
	if d.File, err = d.store.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	d.name = name
	d.hold()
	return d.prepareAccess()
}

// openPrevious sets Previous. It fails if the draft is to inherit its readers from a version that has gone.
func (d *Draft) openPrevious() (err error) {
	s := d.store
	isNone := func(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, owned.ErrForeign) }
	if d.follows != "" {
		if d.Previous, err = s.open(d.follows); errors.Is(err, fs.ErrNotExist) {
			d.Previous, err = ifOwned(os.OpenFile(s.file, os.O_RDONLY|unix.O_NONBLOCK, 0))
			d.renamed = err == nil
		}
		if !isNone(err) {
			return err
		}
		if errors.Is(err, fs.ErrNotExist) && d.inherits && d.mayHaveBeenShared() {
			return s.askForReaders()
		}
	}
	newest, err := s.newest()
	if newest == "" || err != nil {
		return err
	}
	if d.Previous, err = s.open(newest); isNone(err) {
		return nil
	}
	return err
}

// mayHaveBeenShared is false if the store was there before the draft, and lets nobody else in.
func (d *Draft) mayHaveBeenShared() bool {
	dir, err := d.store.Stat(".")
	return err != nil || d.madeDir || dir.Mode()&0o011 != 0
}

// hold shows prune that the draft is in use. A lock alone would not, since storage may have none,
// or only within each machine. Nor would fresh times alone, since a save may be suspended.
func (d *Draft) hold() {
	_ = unix.Flock(int(d.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	ctx, stop := context.WithCancel(context.Background())
	var touching sync.WaitGroup
	touching.Go(func() {
		for tick := time.Tick(abandonedAfter / 60); ; {
			select {
			case <-ctx.Done():
				return
			case now := <-tick:
				_ = d.store.Chtimes(d.name, now, now)
			}
		}
	})
	d.release = func() { stop(); touching.Wait() }
}

// Dir returns the directory that the draft is in, which a link of the user's may have put elsewhere.
func (d *Draft) Dir() (string, error) { return filepath.EvalSymlinks(d.store.Name()) }

// Version returns the name that Publish or Keep has given the draft among the versions, or else that of the one which it follows.
func (d *Draft) Version() string { return cmp.Or(d.version, d.follows) }

// PreviousServes reports whether the snapshot's name still leads to Previous, a save has shared that just as the draft would be,
// and later saves would inherit those readers.
func (d *Draft) PreviousServes() bool {
	current, presentErr := present(d.store.file)
	named, nameErr := os.Stat(d.store.file)
	previous, statErr := d.Previous.Stat()
	readers, readersErr := readersOf(d.Previous)
	last, lastErr := d.lastReaders()
	opening, err := d.dirMode()
	return errors.Join(presentErr, nameErr, statErr, readersErr, lastErr, err) == nil && current == d.follows && os.SameFile(named, previous) &&
		!d.store.lacks(current) && d.store.receiptFor(current).Readers == readers &&
		readers == d.Readers && readers == last && previous.Mode() == 0o400|readers.Mode && opening == 0
}

// Discard removes the draft, unless it has been published, and closes its files.
func (d *Draft) Discard() {
	d.release()
	d.Close()
	d.Previous.Close()
	if d.name != "" {
		_ = d.store.Remove(d.name)
	}
	d.store.Close()
	if d.madeDir {
		_ = unix.Rmdir(Dir(d.store.file)) // only if it is empty
	}
}
