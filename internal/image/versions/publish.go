package versions

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/sys/owned"
)

var (
	// ErrSuperseded says that a draft was not needed: a save that began later has already
	// published the same directory, for the same readers.
	ErrSuperseded = errors.New("a save that began later has already replaced it")
	// ErrUnsynced says that a draft was published, but that storage did not confirm the last step.
	ErrUnsynced = errors.New("a crash of storage could yet bring back the version before")

	errLostTurn = errors.New("other saves keep taking its turn")
)

// A save leaves another its turn for longestTurn, and waits for one of its own for longestWait.
const longestTurn, longestWait = 10 * time.Second, 5 * time.Minute

// Publish makes the draft, which must be complete and synced, the version that the snapshot's
// name leads to, unless that is of a later instant. Each step is on disk before the next is taken.
// The last is one rename or symlink, and with any error but ErrUnsynced, the name is as it was.
func (d *Draft) Publish() error {
	d.release()
	label, err := image.Label(d.File)
	if err != nil {
		return err
	}
	if err := d.share(); err != nil {
		return err
	}
	if err := d.Close(); err != nil {
		return err
	}
	dir, err := d.store.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	parent, err := os.Open(filepath.Dir(d.store.file))
	if err != nil {
		return err
	}
	defer parent.Close()

	named, err := d.store.namedByOthers()
	if err != nil {
		return err
	}
	giveUp := time.Now().Add(longestWait)
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, longestTurn/4) {
		if err = d.checkTurn(label); err == nil {
			err = d.takeTurn(label, named, dir, parent)
		}
		if !errors.Is(err, errLostTurn) || time.Now().After(giveUp) {
			break
		}
		time.Sleep(mathrand.N(pause))
	}
	if err != nil {
		return err
	}
	if err := parent.Sync(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsynced, err)
	}
	return nil
}

// Keep makes a draft that was superseded a replaced version. Its name is earlier than that of the version which has superseded it.
func (d *Draft) Keep() error {
	version := newVersionName(d.began)
	if err := d.store.Rename(d.name, version); err != nil {
		return err
	}
	d.name, d.version = "", version
	return nil
}

func newVersionName(at time.Time) string {
	return at.UTC().Format(stampLayout) + "-" + rand.Text()[:6] + string(whole)
}

// checkTurn returns errLostTurn while another save is publishing, and any reason not to publish that
// shows already. Nothing depends on it, but many saves would otherwise keep undoing each other's turns.
func (d *Draft) checkTurn(label image.Info) error {
	current, err := present(d.store.file)
	if err := cmp.Or(err, d.checkLater(current, label)); err != nil {
		return err
	}
	entries, err := d.store.list()
	for _, e := range entries {
		stamp, _, _ := strings.Cut(e.Name(), "-")
		if began, _ := time.Parse(stampLayout, stamp); kindOf(e.Name()) == pending && time.Since(began).Abs() < longestTurn {
			return errLostTurn
		}
	}
	return err
}

// takeTurn tries once to publish. Its link is its lock: a save makes its own, removes all
// others, and only then looks at the present version. So if the link is still there to be renamed,
// no other save has published since that look. That asks storage for no locks, which may be
// local to a machine, and a save that is killed or suspended holds nobody up.
func (d *Draft) takeTurn(label image.Info, named map[string]bool, dir, parent *os.File) error {
	s := d.store
	// Each turn has a new name, so a version whose link has gone is never published later.
	version := newVersionName(time.Now())
	link, target := pending.beside(version), filepath.Join(filepath.Base(Dir(s.file)), version)
	if err := s.Symlink(target, link); err != nil {
		return err
	}
	defer s.Remove(link) //nolint:errcheck // it is mostly gone
	if err := s.Rename(d.name, version); err != nil {
		return err
	}
	d.name = version
	_, absent := os.Lstat(s.file)
	if err := d.makeWay(label, named); err != nil {
		return err
	}
	if err := cmp.Or(dir.Sync(), parent.Sync()); err != nil {
		return err
	}
	d.name = ""
	var err error
	if absent != nil { // or so this machine remembers, and a symlink replaces nothing
		err = unix.Symlinkat(target, int(parent.Fd()), filepath.Base(s.file))
	} else {
		err = unix.Renameat(int(dir.Fd()), link, int(parent.Fd()), filepath.Base(s.file))
	}
	// A server can do either and yet report an error, when its first reply is lost.
	switch now, unknown := present(s.file); {
	case err == nil, now == version:
		d.version = version
		s.writeReceipt(version, d.Readers)
		return nil
	case unknown == nil && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist)):
		d.name = version
		return errLostTurn
	case absent != nil && unknown == nil, absent == nil && s.Remove(link) == nil:
		d.name = version
	}
	return fmt.Errorf("replace %q: %w", s.file, err)
}

// makeWay takes the turn from all other saves, checks that the draft may replace the present
// version, and notes for prune that it is doing so. The versions in named stay in use.
func (d *Draft) makeWay(label image.Info, named map[string]bool) error {
	s := d.store
	entries, err := s.list()
	if err != nil {
		return err
	}
	noted := map[string]bool{}
	for _, e := range entries {
		switch name := e.Name(); {
		case kindOf(name) == replaced:
			noted[whole.beside(name)] = true
		case kindOf(name) == pending && name != pending.beside(d.name):
			if err := s.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	current, err := present(s.file)
	if err == nil {
		err = cmp.Or(replaceable(s.file), d.checkLater(current, label))
	}
	if err != nil {
		return err
	}
	if d.name < current && current < time.Now().UTC().Format(stampLayout) {
		return errLostTurn // for a later name, since the names' order tells which version is the newest
	}
	byHand := s.movedByHand(current) // and so any version may have been in use until then
	if kindOf(current) == whole {
		err = s.note(current, named[current])
	}
	for _, e := range entries {
		if name := e.Name(); err == nil && kindOf(name) == whole && name != d.name && name != current && (byHand || named[name] || !noted[name]) {
			err = s.note(name, named[name])
		}
	}
	return err
}

// checkLater returns an error if the version called current shows a later instant than label, or has
// other readers than the draft has inherited. The one that was present at the start is earlier, whatever its clock said.
func (d *Draft) checkLater(current string, label image.Info) error {
	if current == "" || current == d.follows {
		return nil
	}
	f, err := d.store.open(current)
	var other image.Info
	if err == nil {
		defer f.Close()
		other, err = image.Label(f)
	}
	for _, worthless := range []error{fs.ErrNotExist, owned.ErrForeign, format.ErrForeign, format.ErrTruncated, format.ErrDamaged} {
		if errors.Is(err, worthless) {
			return nil
		}
	}
	if err != nil {
		return err
	}
	readers, err := readersOf(f)
	switch same, later := err == nil && readers == d.Readers, other.Instant.After(label.Instant); {
	case later && same && other.Dir == label.Dir:
		return ErrSuperseded
	case later || !same && d.inherits:
		return fmt.Errorf("another save has put %q there meanwhile, with its own --group or --public: save again", other.Dir)
	}
	return nil
}
