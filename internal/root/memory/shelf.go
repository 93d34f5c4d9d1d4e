package memory

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
)

// Variable names the environment variable that moves the directory of memories.
const Variable = "TREECACHE_MEMORY"

// limit is the most bytes in all of a user's memories together.
var limit int64 = 4 << 30

var (
	errFull = errors.New("there is no more room for memories")
	// ownName matches a memory's files, since the user may keep others beside them.
	ownName = regexp.MustCompile(`^([0-9a-f]{32})\.(data|index|index\.new)$`)
)

// Dir returns the directory of the user's memories.
func Dir() (string, error) {
	if dir := os.Getenv(Variable); dir != "" {
		return filepath.Abs(dir)
	}
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "treecache"), err
}

// Plan returns the memory of a job: that of its software, and of any directory
// which it names and which is a conda environment or a venv.
func Plan(spec *job.Spec, command []string) (m job.Memory) {
	for _, dir := range slices.Concat(spec.Software, spec.Paths, spec.Preloads, spec.InPlace) {
		has := func(name string) bool { return unix.Access(dir+"/"+name, unix.F_OK) == nil }
		if !slices.Contains(spec.Software, dir) && !has("conda-meta") && !has("pyvenv.cfg") {
			continue
		}
		if resolved, err := filepath.EvalSymlinks(dir); err == nil && !spec.Saved(resolved) {
			m.Dirs = append(m.Dirs, resolved)
		}
	}
	dir, err := Dir()
	if err != nil || len(m.Dirs)+len(spec.Snapshots) == 0 {
		return job.Memory{}
	}
	m.Dirs, m.Snapshots = slices.Sorted(slices.Values(job.Outermost(m.Dirs))), spec.Snapshots
	name := cmp.Or(strings.Join(m.Dirs, "\x00"), "saved "+strings.Join(spec.SavedDirs, "\x00"))
	m.File = filepath.Join(dir, fmt.Sprintf("%x", xxh3.HashString128(name).Bytes()))
	m.Program = strings.Join(append([]string{program(command, spec.Imports)}, m.Snapshots...), " ")
	return m
}

// program names what a command loads: by its script and imports if it has any, or
// else by its words, less the digits in which array tasks differ.
func program(command, imports []string) string {
	if script := job.Script(command); script != "" || len(imports) > 0 {
		return strings.Join(append([]string{filepath.Base(script)}, imports...), " ")
	}
	words := strings.FieldsFunc(strings.Join(command, " "), unicode.IsDigit)
	return fmt.Sprintf("%x", xxh3.HashString(strings.Join(words, "")))
}

// An Info describes one memory.
type Info struct {
	// File is its files' path without their suffixes.
	File string
	// Stored is their size, and Used the last time that a launch read or wrote them.
	Stored int64
	Used   time.Time
}

// List returns the memories in dir, the one that has been unused for longest first.
func List(dir string) ([]Info, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var all []Info
	for _, entry := range entries {
		match := ownName.FindStringSubmatch(entry.Name())
		if match == nil {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			continue // another job has just removed it
		}
		if file := filepath.Join(dir, match[1]); len(all) == 0 || all[len(all)-1].File != file {
			all = append(all, Info{File: file})
		}
		m := &all[len(all)-1]
		if m.Stored += info.Size(); info.ModTime().After(m.Used) {
			m.Used = info.ModTime()
		}
	}
	slices.SortFunc(all, func(a, b Info) int { return a.Used.Compare(b.Used) })
	return all, nil
}

// Contents returns the software that a memory is of, and how many files and bytes
// launches have read of it.
func Contents(file string) (dirs []string, files int, bytes int64, _ error) {
	x, err := readIndex(file)
	if err != nil {
		return nil, 0, 0, err
	}
	for _, n := range x.inodes {
		if n.entry.IsFile() {
			files++
		}
	}
	bytes, _ = x.sizes()
	return x.dirs, files, bytes, nil
}

// Remove deletes a memory. A job that is using it carries on.
func Remove(file string) (err error) {
	for _, suffix := range []string{indexSuffix, dataSuffix, indexSuffix + draftSuffix} {
		if failure := os.Remove(file + suffix); !errors.Is(failure, fs.ErrNotExist) {
			err = cmp.Or(err, failure)
		}
	}
	return err
}

// makeRoom removes other memories, oldest first, until the data of file may grow to
// want bytes. It returns how far it may grow, and fails if that is less than need.
// The job's own output comes first, so a memory leaves as much free as it takes.
func makeRoom(file string, need, want int64) (room int64, _ error) {
	all, err := List(filepath.Dir(file))
	if err != nil {
		return 0, err
	}
	all = slices.DeleteFunc(all, func(m Info) bool { return m.File == file })
	room = limit - limit/128 // the rest is for the index
	for _, m := range all {
		room -= m.Stored
	}
	for ; room < want && len(all) > 0 && Remove(all[0].File) == nil; all = all[1:] {
		room += all[0].Stored
	}
	var disk unix.Statfs_t
	if unix.Statfs(filepath.Dir(file), &disk) == nil && disk.Blocks > 0 {
		room = min(room, int64(disk.Bavail)*disk.Bsize)
	}
	if room < need {
		return 0, errFull
	}
	return min(room, want), nil
}
