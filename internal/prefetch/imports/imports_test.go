package imports

import (
	"encoding/binary"
	"flag"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/prefetch/agenda"
)

// A tree notes what one worker asks of it.
type tree struct {
	files  fs.FS
	listed map[string]item.Listing
	read   []string
}

func (t *tree) List(dir string) item.Listing {
	if _, ok := t.listed[dir]; !ok {
		entries, _ := fs.ReadDir(t.files, path.Join(".", dir))
		var names item.Listing
		for _, e := range entries {
			names = append(names, item.Name{Name: e.Name(), Type: map[bool]uint8{true: syscall.DT_DIR, false: syscall.DT_REG}[e.IsDir()]})
		}
		t.listed[dir] = names
	}
	return t.listed[dir]
}

func (t *tree) Stat(file string) { t.Load("", file) }

func (t *tree) Load(_ agenda.Place, file string) []byte {
	t.read = append(t.read, file)
	content, _ := fs.ReadFile(t.files, file[1:])
	return content
}

// compile returns a CPython 3.12 file of statements, which are written as
// "module" or "module name", with leading dots for a relative one.
func compile(statements ...string) []byte {
	const loadConst, importName = 100, 108
	text := func(s string) []byte { return append([]byte{'z', byte(len(s))}, s...) }
	var code []byte
	constants, names := []byte{')', byte(2 * len(statements))}, []byte{')', byte(len(statements))}
	for i, statement := range statements {
		dotted, from, _ := strings.Cut(statement, " ")
		name := strings.TrimLeft(dotted, ".")
		code = append(code, loadConst, byte(2*i), loadConst, byte(2*i+1), importName, byte(i))
		constants = slices.Concat(constants, []byte{'i', byte(len(dotted) - len(name)), 0, 0, 0, ')', 1}, text(from))
		names = append(names, text(name)...)
	}
	header := append(binary.LittleEndian.AppendUint16(nil, 3531), "\r\n"...)
	return slices.Concat(header, make([]byte, 12), []byte{'c'}, make([]byte, 20), text(string(code)), constants, names)
}

func twin(name string) string {
	return module{path.Dir(name), path.Base(name), "cpython-312"}.compiled()
}

// follow returns the files but compiled ones that are read after the given uses,
// among modules with their statements. A name with an extension is a plain file
// of those lines. A use that is no path is a module that the program will import.
func follow(t *testing.T, modules map[string][]string, uses ...string) (read []string) {
	t.Helper()
	files := fstest.MapFS{}
	for name, statements := range modules {
		if path.Ext(name) == "" {
			files[twin(name)[1:]] = &fstest.MapFile{Data: compile(statements...)}
			name, statements = name+sourceExt, nil
		}
		files[name[1:]] = &fstest.MapFile{Data: []byte(strings.Join(statements, "\n"))}
	}
	synctest.Test(t, func(*testing.T) {
		tree := &tree{files: files, listed: map[string]item.Listing{}}
		f := NewFollower(tree, agenda.New(1))
		for _, file := range uses {
			if path.IsAbs(file) {
				f.Used(file)
			} else {
				f.Expect([]string{file})
			}
			synctest.Wait()
		}
		read = slices.DeleteFunc(tree.read, func(file string) bool { return path.Ext(file) == ".pyc" })
	})
	return read
}

func TestModulesAreFetchedOnceAndInPythonsOrder(t *testing.T) {
	read := follow(t, map[string][]string{
		"/lib/main":         {"p.sub.leaf", "last", "absent"},
		"/lib/p/__init__":   {". first", ".first attribute"},
		"/lib/p/first":      {"main", "p", "deep"},
		"/lib/p/unused":     nil,
		"/lib/p/sub/leaf":   {"..second *"},
		"/lib/p/second":     nil,
		"/lib/deep":         nil,
		"/lib/last":         {"deep"},
		"/lib/p/sub/unused": nil,
	}, twin("/lib/main"))
	assert.Equal(t, []string{
		"/lib/p/__init__.py", "/lib/p/first.py", "/lib/deep.py", "/lib/p/sub/leaf.py", "/lib/p/second.py", "/lib/last.py",
	}, read)
}

func TestTheSearchPathIsLearnedFromUse(t *testing.T) {
	const extension = ".cpython-312-x86_64-linux-gnu.so"
	read := follow(t, map[string][]string{
		"/std/json/__init__": nil, "/std/re": nil, "/ext/zlib" + extension: nil, "/ext/math" + extension: nil,
		"/ext/math.cpython-311-x86_64-linux-gnu.so": nil,
		"/site/app": {"re", "math", "plain"}, "/site/re": nil, "/site/plain.py": nil,
	}, twin("/std/json/__init__"), "/ext/zlib"+extension, twin("/site/app"))
	assert.Equal(t, []string{"/std/re.py", "/ext/math" + extension, "/site/plain.py"}, read)
}

func TestNamesThatAreNotModulesLeadNowhere(t *testing.T) {
	assert.Empty(t, follow(t, map[string][]string{
		"/lib/main": {"", "a/b", ". ../other", "........ x", ". data.txt"}, "/lib/a/b": nil, "/other": nil, "/lib/data.txt": nil,
	}, twin("/lib/main")))
}

func TestTheProgramsOwnImportsAreFollowedOnceTheSearchPathHasThem(t *testing.T) {
	assert.Equal(t, []string{"/std/re.py", "/site/second.py", "/site/deep.py"}, follow(t, map[string][]string{
		"/std/os": nil, "/std/re": nil, "/site/first": nil, "/site/second": {"deep"}, "/site/deep": nil,
	}, "second", "absent", "re", twin("/std/os"), twin("/site/first")))
}

func TestAScriptAndModulesThatAreNotCompiledAreFollowedBySource(t *testing.T) {
	files := map[string][]string{
		"/std/os": nil, "/std/re": nil, "/job/train.py": {"import model"}, "/job/model.py": {"import re"},
	}
	assert.Equal(t, []string{"/job/train.py", "/job/model.py", "/std/re.py"}, follow(t, files, twin("/std/os"), "/job/train.py"))
	assert.Empty(t, follow(t, files, "/job/train.py"), "no Python runs")
}

var order = flag.String("order", "", "a recorded order, for TestRecordedOrder")

// TestRecordedOrder measures the follower on a real launch, whose files are still there.
func TestRecordedOrder(t *testing.T) {
	if *order == "" {
		t.Skip("needs -order FILE")
	}
	text, err := os.ReadFile(*order)
	require.NoError(t, err)
	keys, err := item.ParseOrder(text)
	require.NoError(t, err)
	keys = slices.DeleteFunc(keys, func(k item.Key) bool { return k.Kind != item.KindEntry })
	synctest.Test(t, func(t *testing.T) {
		tree := &tree{files: os.DirFS("/"), listed: map[string]item.Listing{}}
		f, foreseen := NewFollower(tree, agenda.New(1)), 0
		for _, k := range keys {
			if _, listed := tree.listed[k.Path]; listed || slices.Contains(tree.read, k.Path) {
				foreseen++
			}
			f.Used(k.Path)
			synctest.Wait()
		}
		wasted := slices.DeleteFunc(tree.read, func(file string) bool { return slices.Contains(keys, item.EntryOf(file)) })
		t.Logf("of %d entries %d were foreseen; %d files were fetched in vain", len(keys), foreseen, len(wasted))
		assert.Less(t, 10*len(wasted), foreseen)
	})
}
