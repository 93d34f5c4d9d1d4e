package storage

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// writeTrials makes more than enough directories to settle what a mount's listings bring.
func (s site) writeTrials() (dirs []string) {
	for i := range 10 * plainTrials {
		dirs = append(dirs, fmt.Sprint("trial", i))
		s.write(dirs[i]+"/file", "text")
	}
	return dirs
}

func (j *job) listAll(dirs []string) {
	for _, dir := range dirs {
		j.list(dir, false)
	}
}

func TestAttributesThatTheClientCachedBeforeTheStartAreNotServed(t *testing.T) {
	t.Parallel()
	remembering := func(q *quirks) func(testing.TB) site {
		q.cacheLife = time.Hour
		return func(t testing.TB) site { return onQuirks(t, q) }
	}
	for name, build := range map[string]func(testing.TB) site{
		"stand-in":            onStandIn,
		"long memory":         remembering(&quirks{}),
		"readdirplus":         remembering(&quirks{readDirPlus: true}),
		"default_permissions": remembering(&quirks{mountOptions: []string{"default_permissions"}}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := build(t)
			trials := s.writeTrials()
			s.write("d/grown", large, "d/linked", large, "d/listed", large, "d/sub/file", "")
			require.NoError(t, os.Link(s.at("d/linked"), s.at("d/twin")))
			_, err := os.ReadDir(s.top + "/d")
			require.NoError(t, err)
			for _, name := range []string{"grown", "linked", "sub"} {
				_, err := os.Stat(s.top + "/d/" + name)
				require.NoError(t, err)
			}
			s.write("d/grown", large+"more", "d/linked", large+"more", "d/listed", large+"more")
			require.NoError(t, os.Chmod(s.at("d/sub"), 0o750))

			j := s.start()
			j.listAll(trials)
			for _, name := range []string{"grown", "twin", "listed"} {
				assert.EqualValues(t, len(large+"more"), j.stat("d/"+name).Size, name)
			}
			assert.EqualValues(t, 0o750, j.stat("d/sub").Mode&0o777)
		})
	}
}

func TestChangeAfterTheStartShowsInALookup(t *testing.T) {
	t.Parallel()
	s := onStandIn(t)
	s.write("d/large", large)
	j := s.start()
	j.list("d", false)
	s.write("d/large", "x"+large[1:])
	_, err := j.ask("d/large", false)
	assert.True(t, item.IsRefusal(err), err)
}

func TestLookupsAreBelievedOnlyWhereNothingElseFailsACachedOne(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		quirks   *quirks
		believed bool
	}{
		"plain":               {&quirks{}, true},
		"readdirplus":         {&quirks{readDirPlus: true, cacheLife: time.Hour}, false},
		"default_permissions": {&quirks{mountOptions: []string{"default_permissions"}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := onQuirks(t, test.quirks)
			trials := s.writeTrials()
			j := s.start()
			j.listAll(trials)
			assert.Equal(t, test.believed, j.mount().plainListings.Load() >= plainTrials)
		})
	}
}

func TestLocalLookupsAreNeverBelieved(t *testing.T) {
	s := onDisk(t)
	trials := s.writeTrials()
	j := s.start()
	j.listAll(trials)
	assert.Zero(t, j.mount().plainListings.Load())
}
