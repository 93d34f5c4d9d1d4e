package save

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/versions"
	"kestrel.example/treecache/internal/item"
)

// savedAtRest returns a site whose snapshot was saved long after its last change.
func savedAtRest(t *testing.T) site {
	s := newSite(t, map[string][]byte{"big": noise(1, 3*item.ChunkSize), "d/small": noise(2, 99), "d/empty": nil})
	require.NoError(t, os.Symlink("small", s.at("d/link")))
	s.save()
	s.settle()
	require.NoError(t, os.Chmod(s.out, 0o400))
	return s
}

func (s site) version() string {
	version, err := filepath.EvalSymlinks(s.out)
	require.NoError(s, err)
	return version
}

func (s site) damage(offset int) {
	b, err := os.ReadFile(s.out)
	require.NoError(s, err)
	b[offset]++
	require.NoError(s, os.Chmod(s.out, 0o600))
	require.NoError(s, os.WriteFile(s.out, b, 0))
	require.NoError(s, os.Chmod(s.out, 0o400))
}

func TestSavingAnUnchangedTreeKeepsThePresentVersion(t *testing.T) {
	s := savedAtRest(t)
	before := s.version()
	var p Progress
	saved, err := Save(t.Context(), s.dir, s.out, Choices{}, unlimited, &p)
	require.NoError(t, err)
	assert.True(t, saved.Kept)
	assert.EqualValues(t, 3, saved.Files)
	assert.Zero(t, p.Read.Load())
	left, err := filepath.Glob(versions.Dir(s.out) + "/[^.]*")
	require.NoError(t, err)
	assert.Equal(t, []string{before}, left)
	assert.Equal(t, before, s.version())
}

func TestAnyDifferenceMakesANewVersion(t *testing.T) {
	for name, change := range map[string]func(site){
		"content":         func(s site) { s.rewriteUnseen("d/small") },
		"a new name":      func(s site) { s.write("d/new", nil) },
		"a lost name":     func(s site) { require.NoError(s, os.Remove(s.at("d/empty"))) },
		"a mode":          func(s site) { require.NoError(s, os.Chmod(s.at("d/empty"), 0o600)) },
		"the top's mode":  func(s site) { require.NoError(s, os.Chmod(s.dir, 0o700)) },
		"a hard link":     func(s site) { require.NoError(s, os.Link(s.at("big"), s.dir+".link")) },
		"a damaged frame": func(s site) { s.damage(format.FramesOffset + 2*item.ChunkSize) },
		"damaged padding": func(s site) { s.damage(format.HeaderOffset - 1) },
		"an unsafe mode":  func(s site) { require.NoError(s, os.Chmod(s.out, 0o600)) },
		"incomplete marks": func(s site) {
			s.remark(func(m *format.Marks) { m.Packages = "" })
			require.NoError(s, os.Chmod(s.out, 0o400))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := savedAtRest(t)
			before := s.version()
			change(s)
			f, _ := s.save()
			s.requireSame(f)
			assert.NotEqual(t, before, s.version())
		})
	}
}

func TestOtherReadersOrAnOrderMakeANewVersionOfAnUnchangedTree(t *testing.T) {
	t.Run("readers", func(t *testing.T) {
		s := savedAtRest(t)
		for _, dir := range []string{s.at(".."), s.at("../..")} {
			require.NoError(t, os.Chmod(dir, 0o755))
		}
		_, err := Save(t.Context(), s.dir, s.out, Choices{Group: versions.Everyone}, unlimited, new(Progress))
		require.NoError(t, err)
		info, err := os.Stat(s.out)
		require.NoError(t, err)
		assert.EqualValues(t, 0o444, info.Mode())
	})
	t.Run("order", func(t *testing.T) {
		s := savedAtRest(t)
		f, _ := s.save(item.EntryOf(s.at("d/small")))
		assert.Equal(t, []item.Key{item.ChunkOf(s.at("d/small"), 0)}, f.Order())
	})
}

func TestOnlyAnotherOrderMakesANewVersion(t *testing.T) {
	s := savedAtRest(t)
	s.save(item.ChunkOf(s.at("big"), 1))
	before := s.version()
	s.settle()
	require.NoError(t, os.Chmod(s.out, 0o400))
	s.save(item.ChunkOf(s.at("big"), 1))
	assert.Equal(t, before, s.version())
	s.save(item.ChunkOf(s.at("big"), 2))
	assert.NotEqual(t, before, s.version())
}

func TestAFileThatCameAndWentInTheTopMakesNoVersion(t *testing.T) {
	s := savedAtRest(t)
	before := s.version()
	s.write("probe", nil)
	require.NoError(t, os.Remove(s.at("probe")))
	s.save()
	assert.Equal(t, before, s.version())
}
