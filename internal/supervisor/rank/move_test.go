package rank

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyPathsIntoMovedTreesGainThePrefixAndOnlyOnce(t *testing.T) {
	m := mover{prefix: "/p", Trees: []string{"/env"}}
	command := m.command(strings.Fields("/env/bin/python --cfg=/env/c /envy /env/../out a=b"))
	assert.Equal(t, "/p/env/bin/python --cfg=/p/env/c /envy /env/../out a=b", strings.Join(m.command(command), " "))

	environ := m.environ(strings.Fields("PATH=/env/bin::/usr/bin L=/x:/env/lib JULIA_DEPOT_PATH=/env/share/julia"))
	assert.Equal(t, "PATH=/p/.treecache-scripts/env/bin:/p/env/bin::/usr/bin L=/x:/p/env/lib JULIA_DEPOT_PATH=/env/share/julia",
		strings.Join(m.environ(environ), " "))
}
