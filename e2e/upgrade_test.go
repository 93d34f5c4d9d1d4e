package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The upgrade has another build ID, and looks for its cache under another name.
func TestStepsKeepTheirCacheWhenTheProgramIsUpgraded(t *testing.T) {
	const step = "next run -- srun test -e {treecache}/shared/storage/env/data"
	for name, job := range map[string]string{
		"on a host":       `batch --nodes=2 --wrap 'set -e; eval "$(treecache start -q)"; ` + step + `; next status >&2; treecache stop; echo done'`,
		"on a login node": `as-user salloc -Q -N2 treecache run -q -- aprun sh -c '` + step + `' {treecache-exec}; echo done`,
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, `perl -0777 -pe 'substr($_, index($_, "Go\0\0") + 4, 4) = "next"; s/runs\.socket/next.socket/ and s/control/nextrol/g or die' "$(command -v treecache)" >bin/next
chmod 755 bin/next
`+job)
			assert.Equal(t, []string{"done"}, c.lines())
		})
	}
}
