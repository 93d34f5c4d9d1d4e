package remember

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/testbed/standin"
)

// replicas are the two ways in which a launch gets what was read before it.
var replicas = map[string]func(*site){"memory": func(s *site) { s.launch() }, "centre's snapshot": func(s *site) { s.saveForAll() }}

func TestARebuiltImageIsNotServedAsItWas(t *testing.T) {
	t.Parallel()
	for name, keep := range replicas {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := siteOn(t, standin.Config{Restamp: standin.Image})
			keep(s)
			for _, name := range []string{"env/d1/f5", "env/d0/large"} {
				s.write(name, "xy"+s.want[name][2:])
			}
			s.launch()
		})
	}
}

func TestNamesThatComeAndGoWithNoStampAreSeen(t *testing.T) {
	t.Parallel()
	for name, keep := range replicas {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := siteOn(t, standin.Config{Age: time.Hour, Restamp: standin.Union})
			keep(s)
			s.write("env/d2/added", "added")
			require.NoError(t, os.Remove(s.disk+"/env/d3/f7"))
			delete(s.want, "env/d3/f7")
			s.launch()
			s.assertRemembered()
		})
	}
}

// manyDirs is enough for a launch to keep the hashes of their listings.
const manyDirs = 20

func (s *site) addDirs() {
	for i := range manyDirs {
		s.write(fmt.Sprintf("env/more%d/f", i), "f")
	}
}

func TestAListingThatComesOutAsBeforeNeedsNoStat(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.addDirs()
	s.launch()
	before := s.server.Counts().Ops
	s.launch()
	after := s.server.Counts().Ops
	assert.Greater(t, after.Pages-before.Pages, int64(manyDirs))
	ways := int64(len(s.want) + 2*manyDirs) // a stat above each file, and above each directory's entry and listing
	assert.Less(t, after.Stats-before.Stats-ways, int64(manyDirs/2))
}

func TestAKnownListingDoesNotVouchForOtherNames(t *testing.T) {
	t.Parallel()
	add := func(s *site) { require.NoError(s, os.WriteFile(s.disk+"/env/d2/added", nil, 0o644)) }
	remove := func(s *site) { require.NoError(s, os.Remove(s.disk+"/env/d2/added")) }
	for name, change := range map[string]struct{ before, during func(*site) }{
		"a name comes during the job":                {func(*site) {}, add},
		"a name came before it, and goes away in it": {add, remove},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := siteOfAge(t, 0)
			s.addDirs()
			s.launch()
			require.FileExists(t, s.memory.Trace+".listings")
			change.before(s)
			l := s.start()
			entry, err := l.Entry(t.Context(), s.top+"/env/d2")
			require.NoError(t, err)
			change.during(s)
			_, err = l.ListingInRuns(t.Context(), s.top+"/env/d2", entry, storage.Runs{OnlyIfMany: true})
			assert.ErrorIs(t, err, syscall.ESTALE)
		})
	}
}
