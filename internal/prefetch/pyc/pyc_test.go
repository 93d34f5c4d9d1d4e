package pyc

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// samples returns testdata/sample.py as each version compiled it.
func samples(t testing.TB) map[string][]byte {
	names, err := filepath.Glob("testdata/*.pyc")
	require.NoError(t, err)
	require.Len(t, names, len(versions))
	files := map[string][]byte{}
	for _, name := range names {
		files[name], err = os.ReadFile(name)
		require.NoError(t, err)
	}
	return files
}

func TestOnlyImportsThatAlwaysRunAreFound(t *testing.T) {
	for name, file := range samples(t) {
		assert.Equal(t, []Import{
			{0, "plain", nil}, {0, "dotted.name", nil}, {0, "typing", []string{"TYPE_CHECKING"}},
			{1, "", []string{"shared", "names"}}, {2, "tried", []string{"*"}}, {0, "last", nil},
		}, Imports(file), name)
	}
}

func TestACutFileGivesAllItsImportsOrNone(t *testing.T) {
	for name, file := range samples(t) {
		all := Imports(file)
		for size := range file {
			if found := Imports(file[:size]); found != nil {
				require.Equal(t, all, found, name)
			}
		}
	}
}

func TestAnUnknownVersionGivesNothing(t *testing.T) {
	file := samples(t)["testdata/3.14.pyc"]
	file[1]++
	assert.Nil(t, Imports(file))
}

func TestEndlessNestingGivesNothing(t *testing.T) {
	const fields = headerSize + 1 + 5*4
	start := samples(t)["testdata/3.12.pyc"][:fields]
	assert.Nil(t, Imports(slices.Concat(start, bytes.Repeat([]byte{')', 1}, 1<<19))))
}

func FuzzImports(f *testing.F) {
	for _, file := range samples(f) {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		names := 0
		for _, found := range Imports(file) {
			require.GreaterOrEqual(t, found.Level, 0)
			names += 1 + len(found.From)
		}
		require.LessOrEqual(t, names, maxNames)
	})
}
