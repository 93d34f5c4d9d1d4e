// Package leak finds the absolute paths by which a software environment would
// lead ranks out of the prefix and back to shared storage, silently.
package leak

import (
	"bytes"
	"debug/elf"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
)

// A Leak is one file's mention of a directory on shared storage.
type Leak struct {
	// Kind says what holds the mention, and File where.
	Kind, File string
	// Dir is what --in-place would have to cover.
	Dir string
}

// A survey looks at a sample of one environment's files.
type survey struct {
	prefix, env string
	inPlace     []string
	leaks       []Leak
}

// Bounds on the sample, which shares storage's budget with the launch.
const (
	mostPrograms  = 4
	mostPathFiles = 8
	headBytes     = 4096
)

// Find returns the first leak of each kind from the environment in the
// directory env, but for those that inPlace covers. It reads through prefix, so
// that storage is not asked for anything twice.
func Find(prefix, env string, inPlace []string) []Leak {
	s := &survey{prefix: prefix, env: env, inPlace: inPlace}
	s.programs()
	s.venv()
	s.pathFiles()
	return s.leaks
}

// Advice tells the user of env's leaks, and of the remedy.
func Advice(env string, leaks []Leak) string {
	var causes, flags []string
	for _, l := range leaks {
		causes = append(causes, fmt.Sprintf("%s in %q", l.Kind, l.File))
		if flag := fmt.Sprintf("--in-place %q", l.Dir); !slices.Contains(flags, flag) {
			flags = append(flags, flag)
		}
	}
	return fmt.Sprintf("%q holds absolute paths that lead past the cache (%s). Every node that follows them reads shared storage itself; to prevent that, add %s",
		env, strings.Join(causes, ", "), strings.Join(flags, " "))
}

func (s *survey) programs() {
	names := s.names("bin")
	usual := slices.DeleteFunc([]string{"python3", "pip", "R"}, func(n string) bool { return !slices.Contains(names, n) })
	for _, name := range append(usual, names...)[:min(len(names), mostPrograms)] {
		s.read("bin/"+name, func(file string, f *os.File, head []byte) {
			if bytes.HasPrefix(head, []byte("#!")) && bytes.Contains(head, []byte(s.env+"/")) {
				s.note("a script's interpreter", file, s.env)
			}
			program, err := elf.NewFile(f)
			if err != nil {
				return
			}
			for _, tag := range []elf.DynTag{elf.DT_RPATH, elf.DT_RUNPATH} {
				lists, _ := program.DynString(tag)
				for _, dir := range filepath.SplitList(strings.Join(lists, ":")) {
					s.note("an RPATH", file, dir)
				}
			}
		})
	}
}

func (s *survey) venv() {
	s.read("pyvenv.cfg", func(file string, _ *os.File, head []byte) {
		for line := range strings.Lines(string(head)) {
			if key, bin, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "home" {
				s.note("the base Python", file, filepath.Dir(strings.TrimSpace(bin)))
			}
		}
	})
}

func (s *survey) pathFiles() {
	left := mostPathFiles
	for _, lib := range slices.Backward(s.names("lib")) {
		if !strings.HasPrefix(lib, "python3.") {
			continue
		}
		site := "lib/" + lib + "/site-packages/"
		for _, name := range s.names(site) {
			if !strings.HasSuffix(name, ".pth") || left == 0 {
				continue
			}
			left--
			s.read(site+name, func(file string, _ *os.File, head []byte) {
				for line := range strings.Lines(string(head)) {
					s.note("a search path", file, strings.TrimSpace(line))
				}
			})
		}
	}
}

// note records that file mentions dir, if that is a new kind of leak.
func (s *survey) note(kind, file, dir string) {
	if !filepath.IsAbs(dir) || slices.ContainsFunc(s.leaks, func(l Leak) bool { return l.Kind == kind }) {
		return
	}
	if dir = filepath.Clean(dir); job.Within(dir, s.env) {
		dir = s.env
	} else if top, _, _ := strings.Cut(dir[1:], "/"); slices.Contains([]string{"", "usr", "lib", "lib64"}, top) {
		return // each node has its own
	}
	// The cache does not show what is missing, or is not on shared storage.
	resolved, err := filepath.EvalSymlinks(s.prefix + dir)
	resolved = strings.TrimPrefix(resolved, s.prefix)
	if err == nil && !slices.ContainsFunc(s.inPlace, func(p string) bool { return job.Within(resolved, p) }) {
		s.leaks = append(s.leaks, Leak{kind, file, dir})
	}
}

// names lists one of the environment's directories, if it is there.
func (s *survey) names(dir string) (names []string) {
	if f := s.open(dir); f != nil {
		defer f.Close()
		names, _ = f.Readdirnames(0)
	}
	slices.Sort(names)
	return names
}

// read calls look with one of the environment's files and its start, if it is there.
func (s *survey) read(file string, look func(file string, f *os.File, head []byte)) {
	if f := s.open(file); f != nil {
		defer f.Close()
		head, _ := io.ReadAll(io.NewSectionReader(f, 0, headBytes))
		look(file, f, head)
	}
}

// open is not os.Open, whose poller can stall the whole program on a stopped
// mount, and it opens nothing that could block or act, such as a FIFO or a device.
func (s *survey) open(name string) *os.File {
	path := filepath.Join(s.prefix, s.env, name)
	if info, err := os.Stat(path); err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return nil
	}
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), path)
}
