package job

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/owned"
)

// With `plan` and `node`, a node can be started twice from one job file, as after a reboot. It has
// then lost its ledger, and must not pass for new. So each start leaves a note on shared storage.

// StartsOf returns the directory beside a job file that holds those notes.
// They are symlinks, which even a full disk has room for.
func StartsOf(jobFile string) string { return jobFile + ".started" }

// NoteName returns the name of this job's note about a node, or about the job as a whole.
func (s *Spec) NoteName(about any) string {
	return fmt.Sprintf("%016x-%v.started", s.Key.Number("name"), about)
}

// noteName matches what NoteName returns.
var noteName = regexp.MustCompile(`^[0-9a-f]{16}-\w+\.started$`)

// ResetStarts makes the directory in which a new job's nodes note their starts. If there can be none, they
// are only unsure of themselves. It fails if something else has that name.
func ResetStarts(jobFile string) error {
	dir, err := owned.Make(StartsOf(jobFile))
	if errors.Is(err, owned.ErrForeign) || errors.Is(err, unix.ENOTDIR) {
		return fmt.Errorf("the job's nodes have nowhere to note their starts: %w; have it removed, or choose another --out", err)
	} else if err != nil {
		return nil
	}
	defer dir.Close()
	notes, _ := fs.ReadDir(dir.FS(), ".") // what is left is in no job's way
	for _, note := range notes {
		if note.Type() == fs.ModeSymlink && noteName.MatchString(note.Name()) {
			_ = dir.Remove(note.Name())
		}
	}
	return nil
}

// Note leaves a note in a directory of the user's own. If there is one of that name, it returns its text and fs.ErrExist.
func Note(dir, name, text string) (first string, err error) {
	notes, err := owned.Open(dir)
	if err != nil {
		return "", err
	}
	defer notes.Close()
	if err = notes.Symlink(text, name); errors.Is(err, fs.ErrExist) {
		first, _ = notes.Readlink(name)
	}
	return first, err
}

// PredatesBoot reports whether this machine may have been booted since the job was planned.
func (s *Spec) PredatesBoot() bool {
	var machine unix.Sysinfo_t
	return unix.Sysinfo(&machine) != nil || time.Since(s.Instant).Seconds() > float64(machine.Uptime)
}

// Claim notes that the ledger called id is the job's. It reports false if the job has
// had another, or may have.
func (s *Spec) Claim(id string) bool {
	if s.File == "" { // no node of it can be started twice
		return true
	}
	note := func(dir string) (string, error) { return Note(dir, s.NoteName("job"), id) }
	first, err := note(StartsOf(s.File))
	if err != nil && !errors.Is(err, fs.ErrExist) {
		first, err = owned.InHome(note, time.Second) // a root that was silent for much longer would be replaced
	}
	if errors.Is(err, fs.ErrExist) {
		return first == id
	}
	// If no note can be written, only a machine that has been up since the plan can be sure.
	return err == nil || !s.PredatesBoot()
}
