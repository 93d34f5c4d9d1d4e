package remember

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// keepers are the two ways in which a launch gets what was read before it.
var keepers = map[string]func(*site){"memory": func(s *site) { s.launch() }, "centre's snapshot": func(s *site) { s.saveForAll() }}

func TestARebuiltImageIsNotServedAsItWas(t *testing.T) {
	t.Parallel()
	for name, keep := range keepers {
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
	for name, keep := range keepers {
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
