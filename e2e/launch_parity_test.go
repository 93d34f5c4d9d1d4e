package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	// eachStepsOwn matches the variables that differ between any two steps.
	eachStepsOwn = regexp.MustCompile(`(?m)^variable '(SLURM_(STEP_?ID|\w+_PORT|TASK_PID)|SSH_C\w+|PMIX_\w+|OMPI_FILE_LOCATION|OMPI_MCA_(ess|orte)_\w+)=.*\n`)
	// cachesOwn matches what docs/user-guide.md says that the cache adds, and the variables that name a rank's first program.
	cachesOwn = regexp.MustCompile(`(?m)^variable '(TREECACHE_(PREFIX|NODE|DIR|CACHE|GIVEN_IN|RUNS)|PALS_TRANSFER|OMPI_COMMAND|OMPI_ARGV|_)=.*\n|/proc/\S+-launcher/bin:`)
)

func TestEachWayToLaunchIsTheSameWithAndWithoutTheCache(t *testing.T) {
	const (
		compare   = "touch started; launches/compare.py cached treecache run --"
		started   = `eval "$(treecache start -q)"; ` + compare
		installed = "the centre has an installation"
		end       = "\nwait $!"
	)
	job := func(cached string) string {
		return `on n1 as-user salloc -Q -N4 --no-kill sh -ec 'launches/compare.py plain; touch compared; until [ -e go ]; do sleep 0.05; done
	` + cached + `' &
await test -e compared
`
	}
	launches, err := filepath.Abs("testdata/launches")
	require.NoError(t, err)
	for name, script := range map[string]string{
		"all hosts are up": job(started+"; treecache stop") + "touch go" + end,
		// start would wait for it, and so would a command with no mark.
		"a host is late": job(`treecache run -q -- sh -ec "`+compare+`" {treecache-exec}`) +
			"kill -STOP $(cat /run/cluster/n2.slurmd.pid); touch go; await test -e started; kill -CONT $(cat /run/cluster/n2.slurmd.pid)" + end,
		"a host is down": job(`treecache run -q -- sh -ec "`+compare+`" {treecache-exec}`) + "ip link set n4-eth0 down; touch go" + end,
		installed:        `as-user sbatch -Q --wait -N4 -o out --wrap 'set -e; launches/compare.py plain; ` + started + `; test $TREECACHE_PREFIX = /treecache; treecache stop'; await idle`,
	} {
		t.Run(name, func(t *testing.T) {
			needRoot(t)
			packed := shell(t, filepath.Dir(launches), "tar c launches | base64")
			c := inCentre(t, "base64 -d <<END | tar x\n"+packed+"END\nas-user mkdir seen\n"+script, map[string]string{installed: "treecache"}[name])
			if strings.HasPrefix(name, "a host") {
				assert.Contains(t, c.stderr, "going on without 1 of 4 hosts")
			}
			ways, err := filepath.Glob(c.shared + "/seen/*.plain")
			require.NoError(t, err)
			require.Len(t, ways, 12)
			for _, way := range ways {
				seen := func(how string) string {
					text, err := os.ReadFile(strings.TrimSuffix(way, "plain") + how)
					require.NoError(t, err)
					return cachesOwn.ReplaceAllString(eachStepsOwn.ReplaceAllString(string(text), ""), "")
				}
				assert.Contains(t, seen("plain"), "arguments ['die', 'two", way)
				assert.Equal(t, seen("plain"), seen("cached"), way)
			}
		})
	}
}
