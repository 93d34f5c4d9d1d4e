package outline

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/loader"
	"kestrel.example/treecache/internal/sys/symlinks"
	"kestrel.example/treecache/internal/view"
)

// A Survey makes an Outline from snapshots.
type Survey struct {
	// all has every file so far.
	all Layout
	// environment and code are the frozen directories of each kind.
	environment, code []string
	// targets has each answer of liveTarget.
	targets map[string]string
	// Brief leaves libraries unread, as a launch must.
	Brief bool
}

// NewSurvey returns the Survey of some frozen directories, in which live are the paths that were left out.
func NewSurvey(environment, code, live []string) *Survey {
	return &Survey{
		all:         Layout{Outline{Links: map[string]string{}}, slices.Concat(environment, code), live},
		environment: environment, code: code, targets: map[string]string{},
	}
}

// Read adds the snapshot of one of those directories, or that of a Part.
func (s *Survey) Read(ctx context.Context, file string) error {
	snapshot, err := image.OpenFile(file)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	err = s.read(ctx, snapshot.Dir(), snapshot.Root())
	slices.SortStableFunc(s.all.Files, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
	s.all.Files = slices.CompactFunc(s.all.Files, func(a, b File) bool { return a.Path == b.Path })
	return err
}

func (s *Survey) read(ctx context.Context, path string, node view.Node) error {
	e := node.Entry()
	f := File{Path: path, Mode: fs.FileMode(e.Mode).Perm(), Linked: !job.WithinBut(path, s.all.Dirs, s.all.Live)}
	switch {
	case e.IsSymlink():
		f.Mode, f.Text = f.Mode|fs.ModeSymlink, e.Target
	case e.IsDir():
		if f.Mode |= fs.ModeDir; !f.Linked { // or else it is only on the way
			s.all.Files = append(s.all.Files, f)
		}
		return s.readBelow(ctx, path, node)
	case !e.IsFile():
		f.Mode |= fs.ModeIrregular
	default:
		content := &content{ctx: ctx, Node: node}
		if s.describe(&f, content); content.err != nil && !isClosed(content.err) {
			return content.err
		}
	}
	s.all.Files = append(s.all.Files, f)
	return nil
}

func (s *Survey) readBelow(ctx context.Context, dir string, node view.Node) error {
	names, err := node.List(ctx)
	for _, n := range names {
		child, err := node.Lookup(ctx, n.Name)
		if err == nil {
			err = s.read(ctx, filepath.Join(dir, n.Name), child)
		}
		if err != nil && !isClosed(err) {
			return err
		}
	}
	if isClosed(err) {
		return nil
	}
	return err
}

// isClosed reports whether err is for what the user could not read at the save.
func isClosed(err error) bool { return item.IsRefusal(err) && errors.Is(err, fs.ErrPermission) }

var (
	// tellsPaths matches the files whose whole text a launch may need.
	tellsPaths = regexp.MustCompile(`/pyvenv\.cfg$|\.pth$|/__editable__[^/]*_finder\.py$`)
	// mayBeHook matches those that a .pth file may import.
	mayBeHook = regexp.MustCompile(`/site-packages/[^/]*\.py$`)
	library   = regexp.MustCompile(`\.so(\.[^/]*)?$`)
)

// longestText bounds a file that is read whole, and longestFirstLines what is kept of a script.
const longestText, longestFirstLines = 1 << 20, 8 << 10

// describe completes a regular file.
func (s *Survey) describe(f *File, c *content) {
	switch isLibrary := library.MatchString(f.Path); {
	case tellsPaths.MatchString(f.Path) || mayBeHook.MatchString(f.Path) && !s.Brief:
		if c.Entry().Size <= longestText {
			f.Text = c.head(longestText)
		}
		if strings.Contains(f.Text, binaryText) { // as a model's weights
			f.Text = binaryText
		}
		return
	case isLibrary && s.Brief && job.WithinAny(f.Path, s.environment), !isLibrary && f.Mode&0o111 == 0:
		return
	}
	switch head := c.head(longestFirstLines); {
	case strings.HasPrefix(head, "#!"):
		lines := strings.SplitAfterN(head, "\n", 3)
		f.Text = strings.Join(lines[:min(2, len(lines))], "")
	case loader.Loads([]byte(head)):
		plan := loader.PlanFor(c)
		f.Text, f.Binary = binaryText, &Binary{plan.Needed, plan.Searched, job.Build{Size: c.Entry().Size, Modified: c.Entry().Mtime}}
	case strings.Contains(head, binaryText):
		f.Text = binaryText
	case head != "":
		f.Text = "\n"
	}
}

// content is a saved file as an io.ReaderAt. It keeps the first failure, which must not pass for the file's end.
type content struct {
	view.Node
	ctx context.Context
	err error
}

func (c *content) ReadAt(p []byte, off int64) (int, error) {
	n := min(int64(len(p)), c.Entry().Size-off)
	if n > 0 && c.err == nil {
		c.err = c.Node.ReadAt(c.ctx, p[:n], off)
	}
	switch {
	case c.err != nil:
		return 0, c.err
	case n < int64(len(p)):
		return int(max(n, 0)), io.EOF
	}
	return len(p), nil
}

func (c *content) head(most int64) string {
	text := make([]byte, min(most, c.Entry().Size))
	n, _ := c.ReadAt(text, 0) // c keeps the error
	return string(text[:n])
}

// follow returns where path leads, and the symlinks on the way that are not frozen.
func (s *Survey) follow(path string) (end string, live []string) {
	path, _ = job.CutSitePrefix(path)
	end = symlinks.Resolve(path, func(step string) string {
		return s.all.target(step, func(string) string {
			target, known := s.targets[step]
			if !known {
				target = liveTarget(step)
				s.targets[step] = target
			}
			if target != "" {
				live = append(live, step)
			}
			return target
		})
	})
	return end, live
}

// noteWay records the live symlinks on the way to path, if it leads to something frozen. It returns that.
func (s *Survey) noteWay(path string) File {
	if !filepath.IsAbs(path) {
		return File{}
	}
	end, live := s.follow(path)
	f, _ := s.all.at(end)
	for _, link := range live {
		if f.Path != "" {
			s.all.Links[link] = s.targets[link]
		}
	}
	return f
}

var (
	homeLine   = regexp.MustCompile(`(?m)^[ \t]*home[ \t]*=[ \t]*(/.*?)[ \t\r]*$`)
	importLine = regexp.MustCompile(`(?m)^import[ \t].*`)
	moduleName = regexp.MustCompile(`\w+`)
	quotedPath = regexp.MustCompile(`'(/[^'\n]*)'|"(/[^"\n]*)"`)
)

// HomeOf returns the directory of a venv's base Python, from its pyvenv.cfg, or "".
func HomeOf(config string) string {
	if home := homeLine.FindStringSubmatch(config); home != nil {
		return home[1]
	}
	return ""
}

// Outline returns what s has found. Names are those by which the user knows the frozen directories.
func (s *Survey) Outline(names ...string) Outline {
	for _, name := range names {
		s.noteWay(name)
	}
	wanted := map[string]bool{}
	for _, f := range s.all.Files {
		file := f
		if f.Mode.Type() == fs.ModeSymlink {
			file = s.noteWay(f.Path)
		}
		s.noteNamed(f.Path, file.Text)
		if s.isWanted(f.Path, file) {
			symlinks.Resolve(f.Path, func(step string) string {
				wanted[step] = true
				return s.all.target(step, func(string) string { return s.targets[step] })
			})
		}
	}
	s.all.Libraries = s.libraries()
	o := s.all.Outline
	o.Files = nil
	for _, f := range s.all.Files {
		if mayBeHook.MatchString(f.Path) && !tellsPaths.MatchString(f.Path) {
			f.Text = ""
		}
		if wanted[f.Path] {
			o.Files = append(o.Files, f)
		}
	}
	return o
}

// noteNamed notes the ways that the text of the file at path names.
func (s *Survey) noteNamed(path, text string) {
	dir := filepath.Dir(path)
	switch interpreter, _ := job.InterpreterOf(text); {
	case filepath.Base(path) == "pyvenv.cfg":
		s.noteWay(HomeOf(text))
	case filepath.Ext(path) == ".pth" && filepath.Base(dir) == "site-packages":
		for line := range strings.Lines(text) {
			s.noteWay(strings.TrimSpace(line))
		}
		for _, line := range importLine.FindAllString(text, -1) {
			s.noteHook(line, true)
			for _, module := range moduleName.FindAllString(line, -1) {
				file := filepath.Join(dir, module+".py")
				if f, _ := s.all.Frozen(file); f.Path != "" {
					s.noteHook(f.Text, !tellsPaths.MatchString(file))
				}
			}
		}
	case filepath.Base(dir) == "bin":
		s.noteWay(filepath.Dir(interpreter))
	}
}

// noteHook notes the paths in the text of an import hook. A launch can read only setuptools' for itself, and all others are foreign.
func (s *Survey) noteHook(text string, foreign bool) {
	for _, quoted := range quotedPath.FindAllStringSubmatch(text, -1) {
		f := s.noteWay(quoted[1] + quoted[2])
		if !foreign || f.Path == "" || !job.WithinAny(f.Path, s.code) || job.WithinAny(f.Path, s.environment) {
			continue
		}
		if !f.Mode.IsDir() {
			f.Path = filepath.Dir(f.Path)
		}
		s.all.Hooked = job.Outermost(append(s.all.Hooked, f.Path))
	}
}

// isWanted reports whether a launch may look at path, which leads to file.
func (s *Survey) isWanted(path string, file File) bool {
	dir := filepath.Dir(path)
	switch {
	case strings.Contains(path+"/", "/__pycache__/"), strings.Contains(path, "/.git/"):
		return false
	case job.WithinAny(path, s.code) && !job.WithinAny(path, s.environment), slices.Contains(s.environment, dir):
		return true
	case !job.WithinAny(path, s.environment): // it is wanted if a link to it is
		return false
	}
	runs := strings.HasPrefix(file.Text, "#!") || file.Binary != nil && !library.MatchString(path)
	marksPackage := filepath.Base(path) == "__init__.py" && strings.HasSuffix(filepath.Dir(dir), "/site-packages")
	return file.Mode.IsDir() || runs || marksPackage || slices.Contains([]string{"bin", "lib", "lib64", "ssl", "site-packages"}, filepath.Base(dir))
}
