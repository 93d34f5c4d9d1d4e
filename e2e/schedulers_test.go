package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAUsersOwnSettingForPALSIsKept(t *testing.T) {
	c := inCentre(t, `as-user treecache run -q -- printenv PALS_TRANSFER
as-user PALS_TRANSFER=1 treecache run -q -- printenv PALS_TRANSFER`)
	assert.Equal(t, "false\n1\n", c.stdout)
}

func TestAJobOfSeveralHostsUnderAnotherSchedulerIsRefusedWithARemedyThatWorks(t *testing.T) {
	c := inCentre(t, `printf 'n1\nn1\nn2\n' >LSB_DJOB_HOSTFILE; printf 'n%s 2 all.q@n%s UNDEFINED\n' 1 1 2 2 >PE_HOSTFILE
for name in LSB_DJOB_HOSTFILE PE_HOSTFILE; do
	job() { on n1 as-user $name=/shared/$name sh -c "treecache run -q $2 -- ssh $1 cat {treecache}/shared/storage/env/data"; }
	job n2 "" 2>refusal || echo refused
	job n2 "$(grep -o -e '--hosts [^,]*' refusal)"
	sed -i /n2/d $name; job n1 ""
done`)
	assert.Equal(t, strings.Repeat("refused\ncached\ncached\n", 2), c.stdout)
}

// centreFlux defines influx, which runs its input as the script of a Flux instance with a broker on each node.
// That is a real one if CENTRE_FLUX names an installation of flux-core under /usr or /var. Debian has none, so otherwise it is a stand-in.
const centreFlux = `
influx() {
	cat >script
	if [ -n "${CENTRE_FLUX-}" ]; then
		as-user PATH=$CENTRE_FLUX/bin:$PATH FLUX_IPADDR_INTERFACE=eth0 srun -N4 --exclusive --kill-on-bad-exit=0 --mpi=pmi2 flux start bash -e script
	else
		install flux bin; on n1 as-user FLUX_URI=local:///stand-in bash -c 'exec -a flux-broker sh -c "bash -e script; exit"'
	fi
}
cat >flux <<'END'
#!/bin/bash
there() { ssh "$1" "cd $dir; $(export -p); exec $(printf '%q ' "${@:2}")"; }
verb=$1 dir=$PWD; shift
while [[ $1 == -* ]]; do
	case $1 in
	--rank=*) hosts=n$((${1#*=} + 1)) ;;
	-N*) hosts=$(seq -f n%g ${1#-N}) ;;
	--requires=host:*) hosts=${1#*:} ;;
	--dir=* | --cwd=*) dir=${1#*=} ;;
	esac
	shift
done
case $verb in
getattr) echo 'n[1-4]' ;;
exec) there $hosts "$@" | sed '' ;; # which buffers, as Flux does
alloc) exec "$@" ;;
run | submit) export FLUX_JOB_ID=f1 FLUX_JOB_SIZE=$(wc -w <<<$hosts); for host in $hosts; do there $host "$@" </dev/null || exit; done ;;
esac
END
`

func TestFluxsRanksHaveTheCacheOnEveryHost(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, centreFlux+`influx <<'END'
env=/shared/storage/env
treecache run -q -- flux run -N4 --cwd={treecache}$env sh -c 'echo $(hostname) $(cat data)' | sort
treecache run -q --in-place $env -- `+driver+` sh -ec "flux getattr hostlist >/dev/null; flux submit --quiet --watch -N4 $env/show" | sort
treecache run -q --in-place $env -- flux run -N1 --requires=host:n4 sh -c "flux run -N3 $env/show; $env/show" | sort
eval "$(treecache start -q)"
treecache run -- flux run -N4 show-by-prefix | sort
treecache stop
END`)
	assert.Equal(t, strings.Repeat(strings.Join(everyNode, "\n")+"\n", 4), c.stdout, c.stderr)
	assert.Equal(t, 4, c.counts(t).Files["env/data"], "once for each cache")
}

func TestWhatFluxRunsApartFromTheCacheDoesNotRelyOnIt(t *testing.T) {
	c := inCentre(t, centreFlux+`influx <<'END'
treecache run -q -- flux submit -N4 true || echo refused
flux run -N2 -opmi=off treecache run -q -- true || echo refused
flux run -N1 treecache run --report report -- true
DATA={treecache}/data treecache run -q -- sh -c 'flux alloc -N1 printenv DATA'
END`)
	assert.Equal(t, "refused\nrefused\n/data\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "add --wait")
	assert.Contains(t, c.stderr, "each rank would start a cache")
	assert.Contains(t, c.file(t, "report"), `"nodes": 1,`)
}

func TestACacheEndsWithFluxsScript(t *testing.T) {
	c := inCentre(t, centreFlux+`influx <<'END'
eval "$(treecache start -q)"; treecache run -- flux run -N1 cat {treecache}/shared/storage/env/data
END
await clean`)
	assert.Equal(t, "cached\n", c.stdout)
}

func TestFluxsRanksKeepTheCacheWhenRunIsKilled(t *testing.T) {
	c := inCentre(t, pausing+centreFlux+`influx <<'END'
treecache run -q -- setsid -fw flux run -N1 --requires=host:n4 sh -c 'pause; cat $TREECACHE_PREFIX/shared/storage/env/data >got; touch done' &
until rm paused 2>/dev/null; do sleep 0.05; done
kill -KILL $!; sleep 2; touch go
until [ -e done ] && ! pgrep -x treecache >/dev/null; do sleep 0.05; done
END
on n1 as-user treecache run -q -- true # which sweeps up after the one that was killed`)
	assert.Equal(t, "cached\n", c.file(t, "got"), c.stderr)
}
