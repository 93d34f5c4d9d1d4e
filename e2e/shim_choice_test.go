package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAShimThatIsCalledByItsPathRunsTheLauncherThatTheScriptNowHas(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	for dir, name := range map[string]string{first: "first", second: "second"} {
		require.NoError(t, os.WriteFile(dir+"/launcher", []byte("#!/bin/sh\necho "+name+"\n"), 0o644))
		shell(t, dir, "install launcher mpirun")
	}
	r := startProgram(t, "env", "PATH="+first+":"+second+":/usr/bin", treecachePath, "run", "-q", "--tmp-dir", t.TempDir(), "--",
		"bash", "-c", `PATH=${PATH/$0:/}; $(command -v mpirun) -n 1 true`, first).wait(t)
	assert.Equal(t, "second\n", r.ok(t))
}

func TestAnSrunThatMakesANewJobIsNotWrapped(t *testing.T) {
	c := inCentre(t, `batch --nodes=2 --exclusive <<'END'
#!/bin/sh
treecache run -q -- bash -c 'unset ${!SLURM_@}; srun -N1 echo solved'
END`)
	assert.Equal(t, []string{"solved"}, c.lines())
}
