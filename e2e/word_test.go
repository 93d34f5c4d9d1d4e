package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestATaskFailsWithItsHostsCacheAndLaterOnesAreRefused(t *testing.T) {
	c := inCentre(t, pausing+killingAgents+`batch -N3 <<'JOB' &
#!/bin/sh
eval "$(treecache start -q)"
task() { srun -N1 -n1 -w n2 treecache run -q -- "$@"; echo $?; }
task pause; task echo beside its remains
pause; task echo as after a reboot
treecache stop 2>/dev/null; task echo after the stop
JOB
paused; end_agent n2; resume
paused; on n2 umount -l $(on n2 awk '/^treecache /{ print $2 }' /proc/mounts) 2>/dev/null || true; on n2 sh -c 'rm -rf /tmp/treecache-job-*'; resume
wait $!; sweep n2`)
	assert.Equal(t, "1\n1\n1\nafter the stop\n0\n", c.stdout)
	assert.Equal(t, 2, strings.Count(c.stderr, "this job's cache is not running on this machine"))
}

func TestATaskWithFewVariablesStartsNoSecondCacheBesideAScripts(t *testing.T) {
	for name, centre := range map[string]string{"plain": "", "at a site": "treecache"} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, `batch -N2 <<'JOB'
#!/bin/sh
task() { srun --overlap -N1 -n1 -w n2 --export=$1 treecache run -q -- cat {treecache}/shared/storage/env/data; echo $?; }
eval "$(treecache start -q)"
task PATH,HOME; task PATH,HOME,TREECACHE_CACHE
(unset TREECACHE_CACHE; task ALL)
treecache stop; task PATH,HOME
JOB`, centre)
			assert.Equal(t, "1\ncached\n0\ncached\n0\ncached\n0\n", c.stdout)
			assert.Contains(t, c.stderr, "add TREECACHE_CACHE to srun's --export")
		})
	}
}

func TestARankWithPlainErrorsKeepsItsCache(t *testing.T) {
	c := inCentre(t, pausing+`echo 'pause; cat $TREECACHE_PREFIX/shared/storage/env/data >reading 2>&1; mv reading read' >monitor
echo 'TREECACHE_PLAIN_ERRORS=1 srun --overlap -N1 -w n2 sh monitor & until [ -e paused ]; do sleep 0.05; done' >steps
batch --nodes=2 --wrap 'treecache run -q -- sh steps; echo $?; touch go; until [ -e read ]; do sleep 0.05; done; cat read
	while pgrep -x treecache >/dev/null; do sleep 0.05; done'`)
	assert.Equal(t, "0\ncached\n", c.stdout)
}

// The end waits for n3, which is cut off, and so stays between its count and its last orders.
func TestARankThatComesOnceItsHostHasCountedIsRefused(t *testing.T) {
	c := inCentre(t, pausing+`echo n1 n2 n3 >hosts
printf '#!/bin/sh\n[ ! -e ssh-$1 ] && echo $$ >ssh-$1 && exec ssh "$@"; touch asking; until [ -e tried ]; do sleep 0.05; done; exit 255' >bin/ssh-once; chmod +x bin/ssh-once
(on n1 as-user treecache run -q --hosts hosts --remote-shell ssh-once -- sh -c 'echo $TREECACHE_DIR >dir; pause' 2>errors && echo 0 || echo $?) &
paused; kill -KILL $(cat ssh-n3); await grep -q 'lost touch with n3' errors; ip link set n3-eth0 nomaster; resume
await test -e asking
on n2 as-user treecache exec --dir $(cat dir) -- echo started || echo refused
touch tried; wait $!; ip link set n3-eth0 master eth0; await clean`)
	assert.Equal(t, "refused\n0\n", c.stdout)
}

func TestACacheEndsThoughItsShellHasTheVariablesOfAnEarlierOne(t *testing.T) {
	inCentre(t, `echo n1 n2 >hosts
on n1 as-user sh -c 'eval "$(treecache start -q --hosts hosts)"; treecache stop
	treecache run -q --hosts hosts -- sh -c "kill \$\$"; true'
await clean`)
}

func TestARankThatIsLeftRunningKeepsItsCacheThoughItsHostHasLostTouch(t *testing.T) {
	c := inCentre(t, notedSSH+savingRank+`echo 'ssh n3 "setsid $* perl rank >/dev/null 2>&1 &"; until [ -e dropped ]; do sleep 0.05; done' >steps
on n1 as-user treecache run -q --hosts hosts --remote-shell noted-ssh -- sh steps {treecache-exec} 2>errors &
await test -e started; kill -KILL $(cat ssh-n3); await grep -q 'lost touch with n3' errors; touch dropped
wait $!; touch go; await test -e saved; cat saved; await clean`)
	assert.Equal(t, "cached\n", c.stdout)
}

func TestAWarningToAWholeJobEndsNoSSH(t *testing.T) {
	c := inCentre(t, `echo n1 n2 >hosts
on n1 as-user setsid -w sh -c 'trap : USR1; eval "$(treecache start -q --hosts hosts)"; pkill -USR1 -x ssh; pkill -TERM -s $$ -x ssh
	ssh n2 "TREECACHE_CACHE='"'\$TREECACHE_CACHE'"' bin/treecache run -- true"; echo $?; treecache stop'`)
	assert.Equal(t, "0\n", c.stdout)
	assert.NotContains(t, c.stderr, "lost touch")
}

func TestACacheOutlivesEverySSHThoughItsOwnHostHasAnotherName(t *testing.T) {
	c := inCentre(t, notedSSH+pausing+`echo 10.1.0.1 10.1.0.2 >hosts
on n1 as-user sh -c 'eval "$(treecache start -q --hosts hosts --remote-shell noted-ssh)"; pause
	ssh n2 cat $TREECACHE_PREFIX/shared/storage/env/data; treecache stop; echo $?' &
paused; kill -KILL $(cat ssh-10.*)
sleep 6 # hosts that had no launcher would leave in about 3 s
resume; wait $!; await clean`)
	assert.Equal(t, "cached\n0\n", c.stdout)
}

func TestTheCacheStaysForARanksChildOnlyIfThatShowsAUseOfIt(t *testing.T) {
	c := inCentre(t, pausing+`cat >rank <<'END'
data=$TREECACHE_PREFIX/shared/storage/env/data
case $1 in
names) sh -c 'pause; cat $0 >read' $data & ;;
holds) (pause; cat $data >read) 3<$data & ;;
sleeps) pause & (cd ${data%/*} && exec sleep 600) & echo $! >sleeper; until grep -qx sleep /proc/$!/comm; do sleep 0.05; done ;;
esac
until [ -e paused ]; do sleep 0.05; done
END
for how in names holds sleeps; do
	on n1 as-user treecache run -q -- sh rank $how
	[ $how != sleeps ] || { await clean; kill $(<sleeper); }
	paused; resume; await clean
	[ $how = sleeps ] || { cat read; rm read; }
done`)
	assert.Equal(t, "cached\ncached\n", c.stdout)
}

func TestUnderSallocOnlyATaskThatHasLostVariablesIsRefusedBesideAStartedCache(t *testing.T) {
	c := inCentre(t, `cat >job <<'END'
task() { srun --overlap -n1 "$@" treecache run -q -- true; echo $?; }
exports=$(treecache start -q)
task; task --export=PATH,HOME
eval "$exports"; treecache stop
END
on n1 as-user LOGNAME=scientist salloc -Q -w n1 sh job`)
	assert.Equal(t, "0\n1\n", c.stdout)
}

func TestAnotherLaunchOnItsPortsDoesNotReviveACacheThatWasStopped(t *testing.T) {
	c := inCentre(t, pausing+`batch -N2 <<'JOB'
#!/bin/sh
eval "$(treecache start -q --port 20000)"; treecache stop
treecache run -q --port 20000 -- pause &
until [ -e paused ]; do sleep 0.05; done
srun --overlap -N1 -n1 -w n2 treecache run -q -- true; echo $?; touch go; wait
JOB`)
	assert.Equal(t, "0\n", c.stdout)
}

func TestARunPassesOnAHostWhoseSSHHasDropped(t *testing.T) {
	c := inCentre(t, notedSSH+pausing+`echo n1 n2 n3 | tr ' ' '\n' >hosts
on n1 as-user sh -c 'eval "$(treecache start -q --hosts hosts --remote-shell noted-ssh)"; pause
	ssh n2 "TREECACHE_CACHE='"'\$TREECACHE_CACHE'"' bin/treecache run -- cat {treecache}/shared/storage/env/data"; echo $?; treecache stop; echo $?' &
paused; kill -KILL $(cat ssh-n2)
resume; wait $!; await clean`)
	assert.Equal(t, "cached\n0\n0\n", c.stdout)
}
