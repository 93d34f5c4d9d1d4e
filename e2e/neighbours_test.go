package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// neighbour defines, for a centre's script, a way to act as another user, and one to leave
// a program of theirs under a name.
const neighbour = `printf '#!/bin/sh\nexec setpriv --reuid 4300 --regid 4300 --clear-groups "$@"' >bin/as-other
cat >bin/plant <<'END'
#!/bin/sh -e
as-other sh -ec 'mkdir -p "${0%/*}"; printf "#!/bin/sh\necho planted" >"$0"; chmod 755 "$0"' "$1"
END
chmod 755 bin/as-other bin/plant
`

func TestAnotherUsersNamesBesideAJobFileAreRefused(t *testing.T) {
	c := inCentre(t, neighbour+`mkdir -m 777 project; cd project; echo 127.0.0.1 >hosts
as-user sh -c 'mkdir -m 700 results; touch -d yesterday results/run-1.h5'
as-other ln -s results job.started
as-user treecache plan --hosts hosts --out job || echo link refused
rm job.started; as-other mv results job.started
as-user treecache plan --hosts hosts --out job
ls job.started

as-other treecache plan --hosts hosts --out theirs
refuses() { "$@" --host 127.0.0.1 --dir /tmp/node 2>&1 | grep -o 'belongs to another user (4300)'; }
refuses timeout 20 treecache node --job theirs
chmod 644 theirs
refuses as-user timeout 20 treecache node --job - <theirs
as-other mkfifo -m 666 fifo
cat theirs >fifo &
refuses as-user timeout 20 treecache node --job fifo
cd ..`)
	assert.Equal(t, "link refused\nrun-1.h5\n"+strings.Repeat("belongs to another user (4300)\n", 3), c.stdout)
}

func TestNobodyJoinsAnotherUsersNode(t *testing.T) {
	c := inCentre(t, `echo 127.0.0.1 >hosts
as-user treecache plan --hosts hosts --out job
mkdir -m 1777 /tmp/sticky
for dir in /tmp/own /tmp/sticky; do
	rm -f ready
	as-user sh -c 'echo $$ >pid; exec treecache node --job - --host 127.0.0.1 --dir $0' $dir <job >ready &
	await test -s ready
	treecache exec --dir $dir -- echo joined 2>&1 | grep -o 'belongs to another user' || true
	treecache status --dir $dir >/dev/null || echo no status
	kill $(cat pid); wait $!
	as-user treecache plan --hosts hosts --out job
done
rm -rf /dev/shm/treecache-*-nodes`)
	assert.Equal(t, strings.Repeat("belongs to another user\nno status\n", 2), c.stdout)
}

func TestALaunchOnAnotherMachineLeavesARunningJobsDirectoryAlone(t *testing.T) {
	c := inCentre(t, `as-user mkdir scratch
for n in n1 n2; do on $n sh -ec 'mkdir /tmp/scratch; bindfs /shared/scratch /tmp/scratch'; done
# As on real machines, neither sees the other's processes.
launch() { on $1 unshare --pid --fork --mount-proc as-user env TMPDIR=/tmp/scratch treecache local -q --nodes 1 -- sh -c "$2"; }
launch n1 'touch /shared/began; until [ -e /shared/go ]; do sleep 0.05; done; cat $TREECACHE_PREFIX/shared/storage/env/data' &
await test -e began
launch n2 true
touch go
wait $!`)
	assert.Equal(t, "cached\n", c.stdout)
}

func TestTheCommandThatALaunchAdvisesCanBePasted(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	env, file := filepath.Join(top, "env$(touch ran)"), filepath.Join(top, "`touch ran`.snap")
	require.NoError(t, os.MkdirAll(env+"/conda-meta", 0o755))
	treecache(t, "snapshot", "save", env, "--out", file).ok(t)
	require.NoError(t, os.WriteFile(env+"/conda-meta/new.json", nil, 0o644))
	_, advice, found := strings.Cut(runLocal(t, 1, "true", "--snapshot", file).stderr, "to save again: treecache")
	require.True(t, found)
	advice, _, _ = strings.Cut(advice, "\n")
	startProgram(t, "env", "-C", top, "sh", "-c", treecachePath+advice).wait(t).ok(t)
	assert.NoFileExists(t, top+"/ran")
}

func TestAReportIsNotWrittenThroughAnotherUsersLink(t *testing.T) {
	c := inCentre(t, neighbour+`mkdir -m 777 project; cd project
as-user sh -c 'echo precious >thesis'
as-other ln -s thesis report
as-user treecache local --nodes 1 --report report -- true || echo refused
as-user treecache local --nodes 1 --record order -- sh -c 'touch began; until [ -L order ]; do sleep 0.05; done' &
await test -e began
as-other ln -s thesis order
wait $! || echo failed
as-user treecache local --nodes 1 --report /dev/null -- cat thesis
cd ..`)
	assert.Equal(t, "refused\nfailed\nprecious\n", c.stdout)
}

func TestAGroupWithTheUsersNameAndOtherMembersIsNotPrivate(t *testing.T) {
	c := inCentre(t, `gid=$(as-user id -g)
install -d -o scientist -g $gid -m 775 /tmp/lab
for members in "" colleague; do
	echo "scientist:x:$gid:$members" >group
	unshare --mount sh -c 'mount --bind group /etc/group; as-user treecache run -q --tmp-dir /tmp/lab -- echo ran' || echo refused
done`)
	assert.Equal(t, "ran\nrefused\n", c.stdout)
}
