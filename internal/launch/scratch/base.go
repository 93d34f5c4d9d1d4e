package scratch

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/owned"
)

// A Base is the directory in which a user's launches have their prefixes.
//
// A path under a prefix outlives its launch, in scripts, checkpoints, later jobs and processes that are left behind. So nobody
// else may ever make it. A base is never removed, which keeps them out wherever it has been made. Nor can they list it, and each
// prefix has a random name there. So where it is missing, as after a reboot or on another machine, they do not know what to make.
// That does not stop a user who has seen a prefix in use. Only a SiteBase does.
type Base string

// BaseIn returns the user's usual base, which is in parent unless this machine has a site installation.
func BaseIn(parent string) Base {
	if job.AtSite() {
		return ownSiteBase()
	}
	return publicBase(parent)
}

// publicBase has a name that escapes an epilog that removes treecache-*.
func publicBase(parent string) Base {
	return Base(filepath.Join(parent, fmt.Sprint("treecache", os.Getuid())))
}

// Spare returns a new base, for a launch that cannot have b.
func (b Base) Spare() Base { return Base(string(b) + "-" + randomName()) }

// is reports whether dir is b or one of its spares.
func (b Base) is(dir string) bool { return strings.HasPrefix(dir+"-", string(b)+"-") }

// Make makes b, unless it is there and the user's own, and closes it to others.
func (b Base) Make() error {
	if b == ownSiteBase() {
		return b.askSite()
	}
	if err := owned.MakePrivate(string(b)); err != nil {
		return err
	}
	dir, err := os.OpenFile(string(b), os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Chmod(0o700)
}

// NewName returns a path in b that no other launch has.
func (b Base) NewName() string { return filepath.Join(string(b), randomName()) }

// These give the stable prefixes their names.
const prefixSecret, hereSecret owned.Secret = "prefix", "prefix-here"

// A launch asks for its secret twice, and should wait for a stalled home only once.
var prefixWord, hereWord = sync.OnceValues(prefixSecret.AtHome), sync.OnceValues(hereSecret.AtHome)

// StableName returns the path in Stable that is the same for all of the user's launches on other machines.
func (b Base) StableName() (string, error) { return b.lasting(prefixWord) }

// StableNameHere is StableName for launches on this machine alone. It may be a login node, where all can see the name.
func (b Base) StableNameHere() (string, error) { return b.lasting(hereWord) }

// lasting needs no secret in a site's base, which no other user can make. So a job on a
// shared node, whose mounts all can see, gives away no name that is used in /tmp elsewhere.
func (b Base) lasting(secret func() (string, error)) (string, error) {
	if b == ownSiteBase() {
		return filepath.Join(b.Stable(), "site"), nil
	}
	return b.named(secret())
}

// StableNameWithin is StableNameHere for a user whose home can keep nothing. It lasts only as long as b.
func (b Base) StableNameWithin() (string, error) { return b.named(prefixSecret.In(string(b))) }

// HandedOut returns the stable names that earlier launches may have given out, as far as the user's home tells.
func (b Base) HandedOut() (names []string) {
	if b == ownSiteBase() { // which has one name
		return nil
	}
	for _, secret := range []owned.Secret{prefixSecret, hereSecret} {
		if name, err := b.named(secret.FindAtHome(owned.UsualPatience)); err == nil {
			names = append(names, name)
		}
	}
	return names
}

// CheckHandedOut returns an error if another user has made one of those names on this machine.
func CheckHandedOut(names []string) error {
	for _, name := range names {
		base := filepath.Dir(filepath.Dir(name))
		if _, absent := os.Lstat(name); absent == nil && owned.Private(base) != nil {
			return fmt.Errorf("paths that your earlier jobs saved lead into %q, and %w; have it removed", base, owned.ErrForeign)
		}
	}
	return nil
}

func (b Base) named(secret string, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return filepath.Join(b.Stable(), secret[:nameLength]), nil
}

// Stable returns the directory that a launch must hold to have the stable prefix.
func (b Base) Stable() string { return filepath.Join(string(b), "same") }

// MakeStable makes and takes Stable, which Take has swept. It returns nil if it is another
// launch's, or if ranks of an earlier launch still look there and would find a different snapshot.
func (b Base) MakeStable() *Claim {
	if job.UsedByRanks(b.Stable()) {
		return nil
	}
	c, _ := Make(b.Stable())
	return c
}

// ShareStable holds Stable on a machine that has no node, together with any
// of the user's other launches from there. It returns nil if anything else is there.
func (b Base) ShareStable() *Claim {
	dir := b.Stable()
	c := b.MakeStable()
	if c == nil {
		c, _ = lock(dir, unix.LOCK_SH|unix.LOCK_NB)
	} else if os.Symlink("by launchers", filepath.Join(dir, sharedMark)) != nil || unix.Flock(int(c.dir.Fd()), unix.LOCK_SH) != nil {
		_ = c.Remove()
		return nil
	}
	if c == nil {
		return nil
	}
	if _, err := os.Lstat(filepath.Join(dir, sharedMark)); err != nil {
		c.dir.Close()
		return nil
	}
	return c
}

// MakeState makes and takes a new directory in a base in parent, for nodes that run on this machine alone.
func MakeState(parent string) (string, *Claim, error) {
	b := BaseIn(parent)
	if !job.AtSite() && b.Make() != nil {
		b = b.Spare()
	}
	if err := b.Make(); err != nil {
		return "", nil, err
	}
	Sweep(parent)
	dir := b.NewName()
	c, err := Make(dir)
	return dir, c, err
}
