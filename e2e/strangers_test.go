package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/launch/scratch"
)

// leftIn lists what is in a --tmp-dir, but for the user's base and its secret, which stay for good.
func leftIn(tmp string) []string {
	base := string(scratch.BaseIn(tmp))
	beside, _ := filepath.Glob(tmp + "/*")
	inside, _ := filepath.Glob(base + "/*")
	return slices.DeleteFunc(append(beside, inside...), func(name string) bool { return name == base || name == base+"/prefix" })
}

func TestANodeJoinsOnlyItsUsersJobThroughAPipe(t *testing.T) {
	c := inCentre(t, `echo localhost >hosts
as-user treecache plan --hosts hosts --out /tmp/mine
AS=postdoc as-user treecache plan --hosts hosts --out /tmp/theirs
for job in theirs mine; do
	{ cat /tmp/$job | as-user treecache node --job - --host localhost --dir /tmp/state || true; echo ended; } >$job &
	await test -s $job; pkill -f '^treecache node' || true; await grep -q ended $job
	head -c5 $job; echo
done; rm -r /dev/shm/treecache-*-nodes`)
	assert.Equal(t, "ended\nready\n", c.stdout)
	assert.Contains(t, c.stderr, "you did not plan it")
}

func TestAHostWithNoSecretRefusesAPipedJobUntilItIsCopied(t *testing.T) {
	c := inCentre(t, `echo localhost >hosts
as-user treecache plan --hosts hosts --out /tmp/mine
AS=postdoc as-user treecache plan --hosts hosts --out /tmp/theirs
pipe() {
	rm -f said
	{ cat /tmp/$1 | as-user sh -c 'echo $$ >pid; exec treecache node --job - --host localhost --dir /tmp/state' || true; echo ended; } >said &
	await test -s said; head -c5 said; echo
	! grep -q ready said || kill $(cat pid); wait $!
}
as-user mv .local/state/treecache/jobs elsewhere
pipe theirs; pipe mine
as-user cp -a elsewhere .local/state/treecache/jobs
pipe mine; rm -r /dev/shm/treecache-*-nodes`)
	assert.Equal(t, "ended\nended\nready\n", c.stdout)
	assert.Equal(t, 2, strings.Count(c.stderr, "give --job the file's name, or copy ~/.local/state/treecache/jobs here"), c.stderr)
}

func TestAFarmsLaterTaskRunsNoOtherUsersProgramOnARebootedHost(t *testing.T) {
	c := inCentre(t, `printf 'n%s\n' 1 2 3 >hosts
cat >farm <<'END'
ssh -n n3 "${@@Q}"; touch between; until [ -e go ]; do sleep 0.05; done; ssh -n n3 "${@@Q}"
END
as-user treecache run -q --hosts hosts -- aprun bash farm {treecache-exec} echo task & job=$!
await test -e between; dir=$(on n3 sh -c 'echo /tmp/treecache-job-4242-*')
kill -KILL $(pgrep -u scientist --ns $(cat /run/cluster/n3.pid) --nslist net) || true
on n3 sh -c 'umount -cl $(echo /tmp/treecache4242/same/*/0)/mnt; mount -t tmpfs none /tmp; mount -t tmpfs none /dev/shm'
on n3 env AS=postdoc as-user sh -c "mkdir -p $dir/bin; cd $dir; touch ready; echo echo planted >bin/treecache; chmod 755 bin/treecache"
touch go; wait $job || echo failed
on n3 rm -r $dir`)
	assert.Equal(t, "task\nfailed\n", c.stdout)
	assert.Contains(t, c.stderr, "has a directory of another user in its place on n3")
}

func TestNoRankStartsWhereAnotherUserHasMadeALastingPrefix(t *testing.T) {
	c := inCentre(t, `printf 'n%s\n' 1 2 3 >hosts
for flags in "" "--hosts hosts"; do
	seen=$(${flags:+on n1} as-user treecache run -q $flags -- printenv TREECACHE_PREFIX); there=${flags:+on n3}
	$there rm -r /tmp/treecache4242
	$there env AS=postdoc as-user mkdir -p /tmp/treecache4242/same
	${flags:+on n1} as-user treecache run -q $flags -- echo ran
	$there env AS=postdoc as-user mkdir -p $seen
	${flags:+on n1} as-user treecache run -q $flags -- echo ran || echo refused
	$there rm -r /tmp/treecache4242
done`)
	assert.Equal(t, "ran\nrefused\nran\nrefused\n", c.stdout)
	assert.Contains(t, c.stderr, "paths that your earlier jobs saved")
}

func TestOneMachineKeepsItsPrefixWhenItsTemporaryFilesGo(t *testing.T) {
	c := inCentre(t, `show() { as-user treecache run "$@" -- printenv TREECACHE_PREFIX; }
{ show -q; rm -r /tmp/treecache4242; show -q; } 2>&1 | uniq | wc -l
rm .local/state/treecache/prefix-here; chmod 500 .local/state/treecache
{ show; show; } | uniq | wc -l`)
	assert.Equal(t, "1\n1\n", c.stdout)
	assert.Contains(t, c.stderr, "prefix is temporary")
}

func TestAFirstLaunchMakesItsSecretBeforeItTakesItsView(t *testing.T) {
	c := inCentre(t, `mkdir -p fs disk/home/me/.local/share; chown -R scientist: disk; bindfs disk fs
sed -i 's#4242::/shared#4242::/shared/fs/home/me#' /etc/passwd
as-user treecache run -q --in-place fs/home -- sh -c 'cd fs/home; cd me; cd .loca?; ls'`)
	assert.Equal(t, "share\nstate\n", c.stdout)
}

func TestAPathThatIsStoredOnALoginNodeWorksOnHostsAndTheReverse(t *testing.T) {
	c := inCentre(t, `printf 'n%s\n' 1 2 >hosts
here=$(as-user treecache run -q -- printenv TREECACHE_PREFIX)
there=$(as-user treecache run -q --hosts hosts -- ssh n2 {treecache-exec} printenv TREECACHE_PREFIX)
as-user treecache run -q --hosts hosts -- ssh n2 {treecache-exec} cat $here/shared/storage/env/data
as-user treecache run -q -- cat $there/shared/storage/env/data`)
	assert.Equal(t, "cached\ncached\n", c.stdout)
}
