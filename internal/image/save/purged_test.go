package save

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAPurgedTreeReplacesNoSnapshotUnasked(t *testing.T) {
	for name, c := range map[string]struct{ lost, gained int }{"one left": {29, 0}, "a package since": {30, 20}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, nil)
			for i := range 30 {
				s.write(fmt.Sprint("lib/", i), noise(1, 9))
			}
			s.save()
			for i := range c.lost {
				require.NoError(t, os.Remove(s.at(fmt.Sprint("lib/", i))))
			}
			for i := range c.gained {
				s.write(fmt.Sprint("new/", i), noise(2, 9))
			}
			_, err := Save(t.Context(), s.dir, s.out, Choices{}, unlimited, new(Progress))
			assert.ErrorContains(t, err, "--shrink")
			_, err = Save(t.Context(), s.dir, s.out, Choices{Shrink: true}, unlimited, new(Progress))
			assert.NoError(t, err)
		})
	}
}

func TestASaveReplacesNoAliasOfASnapshot(t *testing.T) {
	s := newSite(t, map[string][]byte{"f": nil})
	s.save()
	require.NoError(t, os.Symlink(s.out, s.out+".alias"))
	_, err := Save(t.Context(), t.TempDir(), s.out+".alias", Choices{}, unlimited, new(Progress))
	assert.ErrorContains(t, err, "save to that name")
}

func TestADirectoryThatWasFilledAnewIsNotTakenForPurged(t *testing.T) {
	s := newSite(t, nil)
	for i := range 16 {
		s.write(fmt.Sprint("old", i), noise(1, 9))
	}
	s.save()
	for i := range 16 {
		require.NoError(t, os.Rename(s.at(fmt.Sprint("old", i)), s.at(fmt.Sprint("new", i))))
	}
	f, _ := s.save()
	s.requireSame(f)
}
