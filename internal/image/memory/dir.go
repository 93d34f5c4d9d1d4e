package memory

// This file looks after the directory of a user's memories, straight on storage.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/acl"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// Variable names the environment variable that moves the directory of memories.
	Variable = "TREECACHE_MEMORY"
	// SizeVariable names the one that sets how much they take together.
	SizeVariable = "TREECACHE_MEMORY_SIZE"
	// SnapshotsVariable names the one that lists a centre's saved snapshots, which its modulefile sets.
	SnapshotsVariable = "TREECACHE_SNAPSHOTS"
	// DefaultSize holds a stack of 6 GB that does not compress.
	DefaultSize = 8 << 30
	// SegmentName makes a segment's name from its number, which is higher for newer ones.
	SegmentName = "%08d.snap"
	// TraceLife is how long a program's trace is followed. A launch that follows it
	// fetches all of it, and so cannot tell what the program has ceased to need.
	TraceLife = 7 * 24 * time.Hour
	// LabelName is the file in a memory that says what software it is of.
	LabelName = "software"
	// TemporaryName begins the name of a file that is in a memory only for a moment.
	TemporaryName = "new-"
)

// The user may keep other files beside memories, and a colleague can give a memory's name to any directory beside it.
var (
	ownName = regexp.MustCompile(`^memory-[0-9a-f]{32}$`)
	// partName matches the files that launches write in a memory, also those of earlier releases.
	partName = regexp.MustCompile(`^(` + LabelName + `|` + TemporaryName + `\d+|\d{8}\.snap(\.draft)?|[0-9a-f]{10,16}\.(trace|order|misses)(\.roster|\.listings|\.used|\.probed)?)$`)
)

// Dir returns the directory of the user's memories.
func Dir() (string, error) {
	if dir := os.Getenv(Variable); dir != "" {
		return filepath.Abs(dir)
	}
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "treecache"), err
}

// Plan returns the memory of a job: that of its software, and of any directory which it
// names and which is a conda environment or a venv. A size of 0 stands for the default.
// After a failure it has only its Dirs and Input.
func Plan(spec *job.Spec, command []string, size int64, files *storage.Planner) (m job.Memory, _ error) {
	named := map[string]bool{} // the real paths of --path and --preload, as those of spec.Software are
	for _, dir := range slices.Concat(spec.Paths, spec.Preloads) {
		resolved, _ := filepath.EvalSymlinks(dir) // one that fails is skipped below
		named[resolved] = true
	}
	for _, dir := range slices.Concat(spec.Software, spec.Paths, spec.Preloads, spec.InPlace) {
		has := func(name string) bool { return files.Has(dir + "/" + name) }
		resolved, err := filepath.EvalSymlinks(dir)
		switch {
		case err != nil || spec.Saved(resolved):
		case slices.Contains(spec.Software, dir) && !named[resolved] || slices.ContainsFunc(job.EnvironmentMarks, has):
			m.Dirs = append(m.Dirs, resolved)
		case slices.Contains(spec.Paths, dir) || slices.Contains(spec.Preloads, dir):
			m.Input = append(m.Input, resolved)
		}
	}
	if len(m.Dirs)+len(spec.Snapshots) == 0 {
		return m, nil
	}
	m.Dirs = slices.Sorted(slices.Values(job.Outermost(m.Dirs)))
	m.Input = slices.DeleteFunc(append(m.Input, spec.Snapshots...), func(input string) bool { return job.Holds(input, m.Dirs...) })
	label := fmt.Sprintf("%q", treesOf(spec, m.Dirs))
	own, err := timed.Call(Patience(spec), func() (own job.Memory, err error) {
		if own.Dir, err = prepare(label); err != nil {
			return job.Memory{}, err
		}
		own.Trace = fmt.Sprintf("%s/%x.trace", own.Dir, xxh3.HashString(program(command, spec.Imports)))
		own.Size = cmp.Or(size, defaultSize(filepath.Dir(own.Dir)))
		return own, nil
	})
	own.Dirs, own.Input = m.Dirs, m.Input
	if err == nil {
		own.Quota = planQuota(spec, own, size > 0)
	}
	return own, err
}

// version is part of each memory's name. It changes when what earlier builds have remembered may be wrong, or they could not read this one's.
const version = "5"

// prepare makes the memory with a label if there is none, and returns its real path.
func prepare(label string) (string, error) {
	dir, err := Dir()
	if err != nil {
		return "", err
	}
	// Colleagues may share the directory, but not a memory. Nor does a user who has left a group keep what an ACL gave that.
	dir = fmt.Sprintf("%s/memory-%x", dir, xxh3.HashString128Seed(version+groups()+label, uint64(os.Geteuid())).Bytes())
	own, err := Make(dir)
	if err != nil {
		return "", err
	}
	defer own.Close()
	// Its time puts it last in line to be removed. One that cannot be written can still be read.
	if err := own.Chtimes(LabelName, time.Now(), time.Now()); err != nil && unix.Access(dir+"/"+LabelName, unix.F_OK) != nil {
		if err := writeIn(own, LabelName, []byte(label)); err != nil {
			return "", err
		}
	}
	return filepath.EvalSymlinks(dir)
}

// groups names the user's groups, in whichever order a machine has them.
func groups() string {
	all, _ := os.Getgroups() // cannot fail on Linux
	return fmt.Sprint(slices.Compact(slices.Sorted(slices.Values(append(all, os.Getegid())))))
}

// Make opens the memory in dir, which it makes if need be. It fails unless that is closed to other users.
func Make(dir string) (*os.Root, error) {
	own, err := owned.Open(dir)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		if err = os.MkdirAll(filepath.Dir(dir), 0o700); err == nil {
			own, err = owned.Make(dir)
		}
	}
	if err != nil {
		return nil, err
	}
	top, err := own.Open(".")
	if err == nil {
		defer top.Close()
		if isNew { // any other may be a directory of the user's that a colleague has renamed
			_ = errors.Join(acl.DropNames(top), top.Chmod(0o700)) // the check tells whether that was needed
		}
		err = acl.CheckPrivate(top)
	}
	if err != nil {
		own.Close()
		return nil, err
	}
	return own, nil
}

// RemoveParts removes those of names that a launch has written in the memory in dir, and that pass the test if there is one.
func RemoveParts(dir string, names []string, test func(fs.FileInfo) bool) error {
	own, err := owned.Open(dir)
	if err != nil {
		return err
	}
	defer own.Close()
	var failure error
	for _, name := range names {
		if !partName.MatchString(name) {
			continue
		}
		if info, err := own.Lstat(name); err == nil && info.Mode().IsRegular() && (test == nil || test(info)) {
			if err := own.Remove(name); !errors.Is(err, fs.ErrNotExist) {
				failure = cmp.Or(failure, err)
			}
		}
	}
	return failure
}

// Remove removes the memory in dir. The directory stays if it holds anything else, or a job has just added to it.
func Remove(dir string) error {
	entries, err := os.ReadDir(dir)
	var names []string
	for _, e := range entries {
		names = append(names, e.Name())
	}
	if err == nil {
		err = RemoveParts(dir, names, nil)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = unix.Rmdir(dir)
	return nil
}

// QuotaFile returns the file beside the user's memories in dir that has their size since they met a quota.
func QuotaFile(dir string) string { return fmt.Sprint(dir, "/size-within-quota-", os.Geteuid()) }

func defaultSize(dir string) int64 {
	file, err := os.OpenFile(QuotaFile(dir), os.O_RDONLY|unix.O_NONBLOCK, 0) // a colleague may have left a FIFO there
	if err != nil {                                                          // mostly there is none
		return DefaultSize
	}
	defer file.Close()
	var size int64
	if owned.File(file) != nil {
		return DefaultSize
	}
	if _, err := fmt.Fscan(file, &size); err != nil {
		return DefaultSize
	}
	return size
}

// program names what a command loads: by its script and imports if it has any, or
// else by its words, less the digits in which array tasks differ.
func program(command, imports []string) string {
	if script := job.Script(command); script != "" || len(imports) > 0 {
		return strings.Join(append([]string{filepath.Base(script)}, imports...), " ")
	}
	return strings.Join(strings.FieldsFunc(strings.Join(command, " "), unicode.IsDigit), "")
}

// WriteFile replaces a small file of a memory in one step, so it needs no lock.
func WriteFile(file string, content []byte) error {
	own, err := owned.Open(filepath.Dir(file))
	if err != nil {
		return err
	}
	defer own.Close()
	return writeIn(own, filepath.Base(file), content)
}

func writeIn(own *os.Root, name string, content []byte) error {
	draft := fmt.Sprint(TemporaryName, rand.Uint64())
	f, err := own.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	if err = cmp.Or(err, f.Close()); err == nil {
		err = own.Rename(draft, name)
	}
	if err != nil {
		_ = own.Remove(draft) // or else a later launch does
	}
	return err
}

// An Info describes a memory.
type Info struct {
	Path string
	Size int64
	// Used is the last time that a launch read or wrote it.
	Used time.Time
}

// Label says what software a memory is of.
func (i Info) Label() string {
	label, _ := os.ReadFile(filepath.Join(i.Path, LabelName))
	return cmp.Or(string(label), "unusable by this release")
}

// measured leaves out any file that another job has just removed.
func (i Info) measured() Info {
	_ = filepath.Walk(i.Path, func(_ string, file fs.FileInfo, err error) error {
		if err == nil && !file.IsDir() && partName.MatchString(file.Name()) {
			i.Size += file.Size()
			if file.ModTime().After(i.Used) {
				i.Used = file.ModTime()
			}
		}
		return nil
	})
	return i
}

// List returns the user's memories in dir, the one that has been unused for longest first.
func List(dir string, except ...string) (all []Info, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		m := Info{Path: filepath.Join(dir, entry.Name())}
		if !ownName.MatchString(entry.Name()) || slices.Contains(except, m.Path) {
			continue
		}
		if own, err := owned.Open(m.Path); err == nil {
			own.Close()
			all = append(all, m.measured())
		}
	}
	slices.SortFunc(all, func(a, b Info) int { return a.Used.Compare(b.Used) })
	return all, nil
}

// Clear removes the memories in dir. Jobs that are using them carry on.
func Clear(dir string) error {
	all, err := List(dir)
	for _, m := range all {
		err = cmp.Or(err, Remove(m.Path))
	}
	if left := unix.Unlink(QuotaFile(dir)); !errors.Is(left, fs.ErrNotExist) {
		err = cmp.Or(err, left)
	}
	return err
}
