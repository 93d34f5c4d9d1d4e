package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAStepThatSlurmWouldStartInTmpIsRefused(t *testing.T) {
	c := inCentre(t, `echo '* /bin/pwd' >programs
for line in '--multi-prog /shared/programs' 'sh -c "$@" - {treecache-exec} pwd'; do
	as-user salloc -Q -N1 treecache run -q -- srun --chdir {treecache}/shared/storage/env $line || echo refused
done`)
	assert.Equal(t, "refused\nrefused\n", c.stdout)
	assert.Equal(t, 2, strings.Count(c.stderr, "would start this step in /tmp"))
}

func TestASearchPathWithThePrefixIsNotTriedOnALoginNode(t *testing.T) {
	c := inCentre(t, `as-user salloc -Q -N2 sh -c 'PATH={treecache}/shared/storage/env:$PATH treecache run -q -- timeout 600 srun show'`)
	assert.Equal(t, everyNode[:2], c.lines())
}

func TestALoginNodeSeeksTheLauncherOnStorageIfPathHasThePrefix(t *testing.T) {
	c := inCentre(t, `printf '#!/bin/sh\necho own\n' >backing/env/mpiexec; printf '#!/bin/sh\nshow; exec "$@"\n' >select; chmod 755 backing/env/mpiexec select
cat >job <<'END'
launch() { PATH={treecache}/shared/storage/env:$PATH treecache run -q -- "$@"; }
launch env A=1 timeout 600 srun ./select {treecache-exec} show
launch timeout 600 ssh n1 {treecache-exec} echo by ssh
launch mpiexec true
END
as-user salloc -Q -N1 -w n1 sh -e job`)
	assert.Equal(t, "n1 cached\nn1 cached\nby ssh\nown\n", c.stdout)
}

func TestAProgramThatComesBeforeTheWrapperHasThePrefixInItsSearchPath(t *testing.T) {
	c := inCentre(t, `as-user salloc -Q -N1 sh -c 'PERL5LIB={treecache}/x treecache run -q -- srun sh -c "echo \$PERL5LIB" {treecache-exec} true'`)
	assert.Regexp(t, `^/.*/mnt/x\n$`, c.stdout)
}

func TestASecondProgramThatIsNotWrappedHasThePrefixInItsSearchPath(t *testing.T) {
	c := inCentre(t, `as-user salloc -Q -N2 sh -c 'PERL5LIB={treecache}/x treecache run -q -- mpirun -n 1 {treecache-exec} true : -n 1 printenv PERL5LIB'`)
	assert.Regexp(t, `^/.*/mnt/x\n$`, c.stdout)
}

func TestALauncherIsSoughtOnAPathThatHasThePrefix(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	shell(t, top, `printf '#!/bin/sh\necho own\n' >mpirun; chmod 755 mpirun; mkdir system; printf '#!/bin/sh\necho other\n' >system/mpirun; chmod 755 system/mpirun`)
	r := startProgram(t, "env", "PATH={treecache}"+top+":"+top+"/system:/usr/bin:/bin", treecachePath, "run", "-q", "--tmp-dir", t.TempDir(), "--", "mpirun", "true").wait(t)
	assert.Equal(t, "own\n", r.ok(t))
}

func TestAScriptThatIsFoundInTheWorkingDirectoryGetsItsWholePath(t *testing.T) {
	c := inCentre(t, `printf '#!/bin/sh\necho $0\n' >own.sh; chmod 755 own.sh
as-user salloc -Q -N1 sh -ec 'mpirun -n 1 own.sh; treecache run -q -- mpirun -n 1 own.sh'`)
	assert.Equal(t, "/shared/own.sh\n/shared/own.sh\n", c.stdout)
}

func TestAPreloadedLibraryFindsWhatItNeedsOnTheWayToRanks(t *testing.T) {
	c := inCentre(t, `mkdir so; echo 'int dep(void){return 1;}' | gcc -shared -fPIC -o so/libdep.so -xc -
echo 'int dep(void); int prof(void){return dep();}' | gcc -shared -fPIC -o so/libprof.so -xc - -Lso -ldep
echo 'export LD_LIBRARY_PATH=/shared/so LD_PRELOAD=/shared/so/libprof.so; treecache run -q -- srun echo alone' >job
as-user sbatch -Q --wait -N1 -o out -e errors --wrap 'sh job'; cat out
echo n1 n2 n3 >hosts; kill $(cat /run/cluster/n3.sshd.pid)
as-user env LD_LIBRARY_PATH=/shared/so treecache run -q --hosts hosts -- mpirun -H n1 -n 1 -x LD_LIBRARY_PATH -x LD_PRELOAD=/shared/so/libprof.so echo with a host down`)
	assert.Equal(t, "alone\nwith a host down\n", c.stdout)
}

func TestAStartedCacheOutlastsASignalThatItsScriptCatches(t *testing.T) {
	c := inCentre(t, `batch -N2 <<'END'
#!/bin/bash
eval "$(treecache start -q)"
kill -TERM $(head -n1 $TREECACHE_DIR-launcher/owner)
sleep 15 # after which it would have left
treecache run -- srun -N1 -n1 cat {treecache}/shared/storage/env/data
treecache stop && echo stopped
END`)
	assert.Equal(t, "cached\nstopped\n", c.stdout)
}

func TestCtrlCWhileRunCleansUpEndsItAsInterrupted(t *testing.T) {
	t.Parallel()
	report := filepath.Join(t.TempDir(), "report") // a pipe, which holds the clean-up until it is read
	require.NoError(t, syscall.Mkfifo(report, 0o600))
	p := startProgram(t, "setsid", "env", "--default-signal", "sh", "-c", `exec 3<>"$1"; head -c 65536 /dev/zero >&3; exec "$0" run -q --tmp-dir "$2" --record /dev/stdout --report /dev/fd/3 -- true`,
		treecachePath, report, t.TempDir())
	p.awaitOutput(t, "\n", 1)
	require.NoError(t, syscall.Kill(-p.cmd.Process.Pid, syscall.SIGINT))
	pipe, err := os.Open(report)
	require.NoError(t, err)
	defer pipe.Close()
	_, err = pipe.Read(make([]byte, 65536))
	require.NoError(t, err)
	p.wait(t)
	assert.Equal(t, syscall.SIGINT, p.cmd.ProcessState.Sys().(syscall.WaitStatus).Signal())
}
