package e2e

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// savingRank reads a file for the first time once it is told to. Its new title hides its environment.
const savingRank = `cat >rank <<'END'
$0 = "worker" x 1000;
$SIG{TERM} = "IGNORE";
open my $mark, ">", "started";
select undef, undef, undef, 0.05 until -e "go";
open my $saved, ">", "saving";
print $saved open(DATA, "<", "$ENV{TREECACHE_PREFIX}/shared/storage/env/data") && <DATA> || "$!\n";
close $saved;
rename "saving", "saved";
END
`

// The hosts that have no rank would leave in about 3 s, and the rank's own node cannot fetch alone.
const saveLate = `
sleep 6; touch go; await test -e saved; cat saved
`

func TestRanksHaveTheirCacheUntilTheyEnd(t *testing.T) {
	const overSSH = `echo n1 n2 n3 n4 >hosts
as-user treecache run --hosts hosts -- aprun sh -c 'ssh n3 "$@" & sleep 600' sh {treecache-exec} perl rank &
await test -e started
launcher=$(head -n1 /tmp/treecache-job-*-launcher/owner)
`
	for name, script := range map[string]string{
		"a script dies of scancel": `printf '#!/bin/sh\nsrun -N1 -w n3 perl rank\necho went on' >steps; chmod +x steps
as-user sbatch --quiet --nodes=4 --output=out --wrap 'trap : TERM; treecache run -- ./steps'
await test -e started
scancel 1` + saveLate + `await idle`,
		"the daemon of start is signalled": `as-user sbatch --quiet --nodes=4 --output=out --wrap 'eval "$(treecache start)"; treecache run -- srun -N1 -w n3 perl rank; treecache stop'
await test -e started
kill $(on n1 sh -c 'head -n1 /tmp/treecache-job-*-launcher/owner')` + saveLate + `await idle`,
		"run alone is signalled": overSSH + `kill $launcher` + saveLate,
		"run is killed": overSSH + `kill -KILL $launcher` + saveLate + `
running() { pgrep -x treecache >/dev/null; }; while running; do sleep 0.05; done
rm -r /tmp/treecache*; on n3 sh -c 'rm -rf /tmp/treecache-*-news'`,
	} {
		t.Run(name, func(t *testing.T) {
			assert.Equal(t, "cached\n", inCentre(t, savingRank+script+"\nawait clean").stdout)
		})
	}
}

func TestARankThatHidesItsEnvironmentKeepsItsCacheWhenItsHostsSSHDrops(t *testing.T) {
	c := inCentre(t, savingRank+`echo n1 n2 n3 n4 >hosts
printf '#!/bin/sh\necho $$ >ssh-$1; exec ssh "$@"' >bin/noted-ssh
chmod +x bin/noted-ssh
as-user treecache run --hosts hosts --remote-shell noted-ssh -- env -u TREECACHE_PREFIX ssh n3 {treecache-exec} perl rank &
await test -e started
kill -KILL $(cat ssh-n3)`+saveLate+`wait $!; await clean`)
	assert.Equal(t, "cached\n", c.stdout)
}

func TestARankThatOutlivesItsJobFindsNoFileMissing(t *testing.T) {
	t.Parallel()
	tmp := t.TempDir()
	p := startProgram(t, "sh", "-c", `cd $1; mkfifo started go; eval "$($0 start -q --tmp-dir $1)"
$0 run -- sh -c 'echo >started; read _ <go; cat $TREECACHE_PREFIX/etc/passwd' 2>&1 &
read _ <started; $0 stop; echo stop: $?; echo >go; wait`, treecachePath, tmp)
	r := p.wait(t)
	assert.Regexp(t, "^stop: 1\ncat: .*: Too many levels of symbolic links\n", r.stdout)
	assert.Contains(t, r.stderr, "was ended under its ranks")

	treecache(t, "run", "--tmp-dir", tmp, "--", "true").ok(t)
	assert.Equal(t, []string{tmp + "/go", tmp + "/started"}, leftIn(tmp), "the next launch sweeps up")
}

func TestAKilledRunLeavesNoNewsThatNobodyWillAskFor(t *testing.T) {
	t.Parallel()
	tmp := t.TempDir()
	p := startProgram(t, treecachePath, "run", "--tmp-dir", tmp, "--", "sh", "-c", `trap '' TERM; echo $PPID; while kill -0 $PPID; do sleep 0.05; done 2>/dev/null`)
	p.awaitOutput(t, fmt.Sprintln(p.cmd.Process.Pid), 1)
	require.NoError(t, p.cmd.Process.Signal(syscall.SIGKILL))
	p.wait(t)
	require.Eventually(t, func() bool {
		return len(leftIn(tmp)) == 1 // the launcher's own
	}, patience, patience/10000)
}
