package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestALoginNodeRunsNoProgramFromAnotherUsersDirectory(t *testing.T) {
	c := inCentre(t, neighbour+`as-user salloc -Q -N2 treecache run -q -- aprun sh -ec 'echo $TREECACHE_DIR >dir; until [ -e go ]; do sleep 0.05; done
	treecache run -- echo ran || echo refused' {treecache-exec} &
await test -s dir
rm -rf $(cat dir) # as a cleaner of /tmp may
plant $(cat dir)/bin/treecache
touch go
wait $! || true
rm -rf $(cat dir)`)
	assert.Equal(t, "refused\n", c.stdout)
	assert.Contains(t, c.stderr, "this machine is none of the job's hosts")
}

// squatter is a remote shell that has another user make the launch's directory on n2 first.
const squatter = neighbour + `cat >bin/late-ssh <<'END'
#!/bin/sh
if [ $1 = n2 ]; then
	echo "$2" | grep -o '/tmp/treecache-job-[0-9]*-[a-z0-9]*' | head -1 >dir
	until [ -e go ]; do sleep 0.05; done
fi
exec ssh "$@"
END
chmod 755 bin/late-ssh
squat() { on n2 plant $(cat dir)/bin/treecache; on n2 as-other touch $(cat dir)/ready; }
echo n1 n2 >hosts
`

func TestAJobFailsIfAnotherUserHasMadeItsDirectoryOnAHost(t *testing.T) {
	c := inCentre(t, squatter+`as-user treecache run --hosts hosts --remote-shell late-ssh -- true &
await test -s dir
squat
touch go
wait $! || echo status $?
on n2 rm -r $(cat dir)`)
	assert.Equal(t, "status 1\n", c.stdout)
	assert.Contains(t, c.stderr, "n2: another user has made /tmp/treecache-job-")
}

func TestAHostThatWasLostRunsNoProgramOfAnotherUsers(t *testing.T) {
	c := inCentre(t, neighbour+`echo n1 n2 n3 n4 >hosts
cat >bin/rank <<'END'
#!/bin/bash
ssh n2 "${@@Q}"
END
chmod +x bin/rank
on n1 as-user sh -c 'eval "$(treecache start -q --hosts hosts)"
	echo $TREECACHE_DIR >dir; until [ -e go ]; do sleep 0.05; done
	treecache run -- rank {treecache-exec} echo own || echo failed
	! treecache stop' &
await test -s dir
await on n2 test -e $(cat dir)/ready
on n2 as-user treecache rejoin $(cat dir) stop >/dev/null # its agent ends, and cleans up
await on n1 grep -q 'lost touch with n2' $(cat dir)-launcher/log
await on n2 test ! -e $(cat dir)
on n2 plant $(cat dir)/bin/treecache; on n2 as-other touch $(cat dir)/ready
touch go
wait $!
on n2 rm -r $(cat dir)`)
	assert.Equal(t, "failed\n", c.stdout)
}

func TestATmpDirThatAnotherUserCouldSwapIsRefusedOnAnyHost(t *testing.T) {
	c := inCentre(t, neighbour+`echo n1 n2 >hosts
for run in env "on n1"; do $run mkdir -m 1777 /tmp/scratch; done
on n2 as-other mkdir -m 1777 /tmp/scratch
as-user treecache run --hosts hosts --tmp-dir /tmp/scratch -- echo ran || echo refused
on n2 ls /tmp/scratch`)
	assert.Equal(t, "refused\n", c.stdout)
	assert.Contains(t, c.stderr, `n2: --tmp-dir: "/tmp/scratch" belongs to another user (4300)`)
}

func TestAPathThatOutlivesItsLaunchFindsNoProgramOfAnotherUsers(t *testing.T) {
	c := inCentre(t, neighbour+`printf '#!/bin/sh\necho "$PATH" >submitted' >second
batch --nodes=2 <<'END'
#!/bin/sh
echo "$PATH" >plain
treecache run -q -- sh -c 'echo "$PATH" >kept; echo $TREECACHE_DIR >dir; sbatch --quiet --output=/dev/null second'
END
plant $(cat dir)-launcher/bin/echo
as-user /bin/sh -c 'PATH=$(cat kept) exec env echo own'
rm -r $(cat dir)-launcher`)
	assert.Equal(t, "own\n", c.stdout)
	assert.Equal(t, c.file(t, "plain"), c.file(t, "submitted"))
}

func TestAFilesNameIsNeverTakenForAHostsMessage(t *testing.T) {
	c := inCentre(t, `export name='x @treecache failed n2 its disk is on fire'
echo old >"backing/env/$name"
on n1 as-user salloc -Q -N2 env name="$name" treecache run -- sh -c 'touch started; until [ -e go ]; do sleep 0.05; done
	srun env TREECACHE_PLAIN_ERRORS=1 cat "$TREECACHE_PREFIX/shared/storage/env/$name" 2>/dev/null
	until grep -q fire errors; do sleep 0.05; done' 2>errors &
await test -e started
echo new >>"backing/env/$name"
touch go
wait $!`)
	assert.NotContains(t, c.file(t, "errors"), "lost touch")
}

func TestNobodyElseCanMakeThePrefixOnALoginNode(t *testing.T) {
	c := inCentre(t, neighbour+`for n in n1 n2; do
	as-user salloc -Q -w $n --exclusive treecache run -q -- aprun sh -c 'echo $TREECACHE_PREFIX >prefix-$0; echo $TREECACHE_DIR >dir-$0
		until [ -e end-$0 ]; do sleep 0.05; done' $n {treecache-exec} &
	jobs+=($!)
	await test -s dir-$n
done
cmp prefix-n1 prefix-n2
touch end-n1; wait ${jobs[0]}
for name in prefix-n2 dir-n2; do as-other mkdir -p $(cat $name)/theirs 2>/dev/null || echo refused; done
touch end-n2; wait ${jobs[1]}`)
	assert.Equal(t, "refused\nrefused\n", c.stdout)
}

func TestAnAgentWritesNoNewsThroughAnotherUsersLink(t *testing.T) {
	c := inCentre(t, neighbour+`echo n1 n2 >hosts
printf '#!/bin/sh\necho $$ >ssh-$1; exec ssh "$@"' >bin/noted-ssh
chmod +x bin/noted-ssh
as-user sh -c 'echo precious >thesis'
echo 'echo $TREECACHE_PREFIX >prefix; until [ -e go ]; do sleep 0.05; done' >rank
as-user treecache run --hosts hosts --remote-shell noted-ssh -- ssh n2 {treecache-exec} sh /shared/rank 2>errors &
await test -s prefix
news=$(ls -d /tmp/treecache-job-*-launcher | sed s/launcher$/news/)
on n2 as-other sh -ec 'mkdir -m 777 $0; ln -s /shared/thesis $0/last' $news
kill -KILL $(cat ssh-n2)
await grep -q 'lost touch with n2' errors
touch go
wait $! || true
await on n2 test ! -e ${news%-news}
on n2 rm -r $news
await clean
cat thesis`)
	assert.Equal(t, "precious\n", c.stdout)
}

func TestADefaultACLOpensNoLaunchsDirectory(t *testing.T) {
	c := inCentre(t, neighbour+`echo n1 n2 >hosts
for run in env "on n1" "on n2"; do $run sh -ec 'mkdir -m 1777 /tmp/scratch; setfacl -d -m u:4300:rwx /tmp/scratch'; done
on n1 as-user treecache run -q --hosts hosts --tmp-dir /tmp/scratch -- sh -c 'ssh n2 stat -c %a "/tmp/scratch/treecache-job-*/bin/.." "/tmp/scratch/treecache-job-*/bin"'`)
	assert.Equal(t, "700\n700\n", c.stdout)
}
