package versions

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/image/acl"
)

// These can be no group's name.
const (
	// Everyone stands for all users.
	Everyone = ":everyone"
	// Nobody stands for none but the one who saves.
	Nobody = ":nobody"
)

// Readers are who besides the user may read a version. The zero value is nobody.
type Readers struct {
	// Mode has the read bit of the group, or those of the group and of others.
	Mode fs.FileMode
	// GID is the group, if that is all.
	GID uint32
}

// The modes of Readers.
const (
	ForGroup    fs.FileMode = 0o040
	ForEveryone fs.FileMode = 0o044
)

func (s store) askForReaders() error {
	return fmt.Errorf("the last version of %q has gone, so say again who may read it: give --group, --public, or --public=false for only you", s.file)
}

// lastReaders returns those of the last save, even if the name has been rolled back since, or its version has gone.
func (d *Draft) lastReaders() (Readers, error) {
	last := d.store.receipt()
	if last.Version <= d.follows { // an earlier release leaves no receipt
		if d.Previous != nil {
			return readersOf(d.Previous)
		}
		dir, err := d.store.Stat(".")
		if err == nil && d.follows == "" && dir.Mode().Perm() == 0o711 { // as sharing leaves it
			err = d.store.askForReaders()
		}
		return Readers{}, err
	}
	version, err := d.store.open(last.Version)
	if errors.Is(err, fs.ErrNotExist) {
		return last.Readers, nil
	} else if err != nil {
		return Readers{}, err
	}
	defer version.Close()
	return readersOf(version)
}

func (d *Draft) chooseReaders(group string) (Readers, error) {
	switch group {
	case Everyone:
		return Readers{Mode: ForEveryone}, nil
	case Nobody:
		return Readers{}, nil
	case "":
		return d.lastReaders()
	}
	// Package user would read only /etc/group, and a centre's groups are in LDAP.
	if out, err := exec.Command("getent", "group", "--", group).Output(); err == nil {
		group = strings.Split(string(out)+"::", ":")[2]
	}
	gid, err := strconv.ParseUint(group, 10, 31)
	if err != nil {
		return Readers{}, fmt.Errorf("there is no group %q", group)
	}
	return Readers{ForGroup, uint32(gid)}, nil
}

func groupOf(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Gid }

func readersByMode(version fs.FileInfo) Readers {
	switch {
	case version.Mode()&ForEveryone&^ForGroup != 0:
		return Readers{Mode: ForEveryone}
	case version.Mode()&ForGroup != 0:
		return Readers{ForGroup, groupOf(version)}
	}
	return Readers{}
}

func readersOf(version *os.File) (Readers, error) {
	info, err := version.Stat()
	if err != nil || info.Mode()&ForGroup == 0 {
		return Readers{}, err
	}
	readers := readersByMode(info)
	named, err := acl.HasNames(version)
	if named && readers.Mode == ForGroup {
		err = errors.New("the present version is shared by an ACL, whose readers cannot be checked: give --group or --public")
	}
	return readers, err
}

// prepareAccess makes sure that the empty draft is private, and that share will work.
func (d *Draft) prepareAccess() error {
	if err := acl.DropNames(d.File); err != nil { // which a directory hands down
		return err
	}
	if err := acl.CheckPrivate(d.File); err != nil {
		return fmt.Errorf("%w: save somewhere else", err)
	}
	if d.Readers.Mode == ForGroup {
		if err := d.Chown(-1, int(d.Readers.GID)); err != nil {
			return fmt.Errorf("give the snapshot to group %d: %w; name one of your groups with --group", d.Readers.GID, errors.Unwrap(err))
		}
	}
	entries, _ := d.store.list() // dirMode says if that fails
	for _, e := range entries {
		if oldDraft.MatchString(e.Name()) && e.Type().IsRegular() {
			_ = d.store.Chmod(e.Name(), 0o600)
		}
	}
	_, err := d.dirMode()
	return err
}

var (
	// oldDraft matches the drafts of the releases that shared them before checking them.
	oldDraft = regexp.MustCompile(`^\d+\.partial$`)
	// stillOpen matches what NFS and FUSE call a removed file until it is closed.
	stillOpen = regexp.MustCompile(`^\.(nfs|fuse_hidden)[0-9a-f]+$`)
)

// dirMode returns the mode that the store needs for readers who are new to it, or 0 if it has that.
// It lets everyone in, so that each version's own mode decides, and earlier ones keep their readers. It lets nobody list them.
// It fails if that would open anything but the draft to anybody.
func (d *Draft) dirMode() (fs.FileMode, error) {
	entries, listErr := d.store.list() // first, since another save may be opening the store
	dir, err := d.store.Stat(".")
	if err := cmp.Or(listErr, err); err != nil || d.inherits && !d.renamed || admits(dir, d.Readers) {
		return 0, err
	}
	for _, e := range entries {
		name := e.Name()
		shielded := kindOf(name) == foreign && name != receiptName && !stillOpen.MatchString(name) && (name != claimName || e.Type() != fs.ModeSymlink)
		if info, err := d.store.Lstat(name); err == nil && kindOf(name) == whole {
			shielded = !admits(dir, readersByMode(info))
		}
		if shielded {
			return 0, fmt.Errorf("sharing the snapshot would open %q, which also holds %q: move that away, or open the directory yourself with chmod go+x",
				Dir(d.store.file), name)
		}
	}
	return dir.Mode() | 0o011, nil
}

// admits reports whether all of readers can enter dir.
func admits(dir fs.FileInfo, readers Readers) bool {
	members, others := dir.Mode()&0o010 != 0, dir.Mode()&0o001 != 0
	return readers.Mode == 0 || members && (others || readers == Readers{ForGroup, groupOf(dir)})
}

// share opens the draft to its readers. It also closes it to writes, since cp would follow the link.
func (d *Draft) share() error {
	mode, err := d.dirMode()
	if mode != 0 {
		err = d.store.Chmod(".", mode)
	}
	if err != nil {
		return err
	}
	if err := d.Chmod(0o400 | d.Readers.Mode); err != nil {
		return err
	}
	return d.Sync()
}
