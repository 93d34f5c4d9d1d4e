package cmdline

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func wrap(line string) (string, error) {
	l, err := Parse(strings.Fields(line))
	return strings.Join(l.Wrap([]string{"WRAP"}), " "), err
}

func TestTheWrapperGoesBeforeEachProgram(t *testing.T) {
	for _, want := range []string{
		"srun WRAP python train.py -n 3",
		"/usr/bin/srun -N2 -n 8 -J python -p test WRAP python x",
		"srun -ul -K1 -k -vn 4 --exclusive --cpu-bind cores --new-option=1 WRAP ./a.out",
		"srun -n1 -- WRAP a",
		"srun -n1 WRAP a x : -n 2 WRAP b y",
		"srun -n1 : -n 2 WRAP b y", "srun : WRAP a",
		"mpiexec -n 4 --mca btl self,tcp -x A=b --map-by=node --oversubscribe WRAP python x",
		"mpirun.openmpi -np 1 WRAP a : -np 2 WRAP b",
		"mpiexec -ppn 12 --cpu-bind depth -genv A b=c --env D=e WRAP a",
		"mpiexec -n 8 -d 8 --pmi=pmix WRAP a",
		"mpiexec --pmi pmix -d WRAP a",
		"mpiexec --no-abort-on-failure WRAP a", "mpiexec --hostlist x,y WRAP a", "mpiexec --shared WRAP a", "mpiexec --soft 2:8 WRAP a",
		"srun --oom-kill-step WRAP a", "srun --send-libs WRAP a", "srun --stepmgr WRAP a",
		"srun --wait-for-children WRAP a", "srun --external-launcher WRAP a", "srun --async WRAP a",
		"timeout 60 env X=1 /usr/bin/srun -n2 WRAP a",
		"timeout -s TERM -k 5s 1h nice -n 5 env -u NAME time -o logs/time mpiexec.hydra -n 2 WRAP a",
		"flux run -N2 -n 8 -xl -o cpu-affinity=off --env -* --job-name run WRAP a : b", "env A=1 flux -v submit --cc 1-4 --wait -- WRAP a",
		"srun --unbuf --part test WRAP a",
		"srun --tasks-per-node 4 --new-flag --new-count 3 WRAP a",
	} {
		got, err := wrap(strings.ReplaceAll(want, "WRAP", ""))
		require.NoError(t, err)
		assert.Equal(t, want, got)
	}
}

func TestOnlyTheLaunchersOwnOptionsSayWhetherItDetaches(t *testing.T) {
	for line, want := range map[string]bool{
		"srun -n2 --async a": true, "time srun --asy -n2 a": true, "srun a --async": false, "a --async": false, "srun --async --wait 5 a": true,
		"flux run a": false, "flux submit a --wait": true, "flux submit --wait a": false, "flux submit --watch a": false,
	} {
		l, _ := Parse(strings.Fields(line))
		assert.Equal(t, want, l.Detaches, line)
	}
}

func TestNothingIsGuessed(t *testing.T) {
	for line, want := range map[string]string{
		"srun --new-option a b":          `"--new-option"`,
		"srun -Y a":                      `"-Y"`,
		"srun --bcast=/tmp/a a":          "--bcast",
		"srun --container-image=torch a": "--container-image",
		"srun --multi-prog file":         "--multi-prog",
		"srun -n 4":                      "no program",
		"mpiexec --new-option a b":       `"--new-option"`,
		"mpiexec --app=file":             "--app",
		"mpirun -n 1 --path dir a":       "--path",
		"srun --multi -n2 file":          "--multi",
		"flux run --new-option a b":      `"--new-option"`,
		"flux bulksubmit {} ::: a":       "bulksubmit",
		"./job.sh":                       "not srun",
	} {
		_, err := wrap(line)
		assert.ErrorContains(t, err, want, line)
	}
}

func TestAWordThatIsOnlyNamedLikeALauncherIsNone(t *testing.T) {
	for _, line := range []string{
		"flux", "flux python run", "flux batch run", "flux --parent run a",
		"./mpirun.sh 4 case", "./srun.sh", "echo srun a", "timeout 60 echo logs/mpirun.out backup", "timeout 60 echo srun a",
		"nice echo MPIEXEC=/usr/bin/mpirun check", "env MPIEXEC=/usr/bin/mpirun ./tool check", "env -i echo srun a", "env -C dir ./tool srun a",
	} {
		_, err := wrap(line)
		assert.ErrorIs(t, err, ErrNoLauncher, line)
	}
}

func TestOnlyTheWorkingDirectoryIsChanged(t *testing.T) {
	for _, want := range []string{
		"srun -D NEW a", "srun -DNEW a", "srun -lDNEW a", "srun -uD NEW a", "srun --chdir NEW a", "srun --chd=NEW a",
		"srun -D /old --chdir=NEW --export=ALL,DATA=/old -o /old a -D /old", "srun -DNEW -J -D -N1 a", "env -u D mpiexec -wdir NEW -x A=/old a",
	} {
		l, err := Parse(strings.Fields(strings.ReplaceAll(want, "NEW", "/old")))
		require.NoError(t, err)
		assert.Equal(t, "/old", l.WorkDir, want)
		assert.Equal(t, want, strings.Join(l.In("NEW"), " "))
	}
}

func TestAProgramMayStartWhereItsComponentSaysOrElseWhereverAnEarlierOneDoes(t *testing.T) {
	for line, want := range map[string][]string{
		"srun X":                                    {""},
		"srun -D /a X : -D /b b":                    {"/a"},
		"srun -D /a a : --chdir=/b X":               {"/b"},
		"srun -D /a a : b -D /b : X":                {"", "/a"},
		"srun -n1 : -D /b X":                        {"", "/b"},
		"srun -D /a : -D /b X : -D /c c":            {"/a", "/b"},
		"mpirun -wdir /a -n 1 a : -n 1 python -m X": {"", "/a"},
		"mpirun a : -wdir /b X":                     {"/b"},
		"farm X":                                    {""},
	} {
		words := strings.Fields(line)
		l, _ := Parse(words)
		assert.Equal(t, want, l.WorkDirs(slices.Index(words, "X")), line)
	}
}

func TestALineUsesNoMoreNodesThanItAsksFor(t *testing.T) {
	for line, want := range map[string]int{
		"srun a -N1": 100, "srun -N2 a": 2, "srun --nodes=50 -n 8 a": 8, "srun -N 2-9 a": 100, "mpirun -np 6400 a": 100, "mpiexec -n 3 a": 3, "mpiexec -n 1 a : -n 99 b": 100,
	} {
		l, err := Parse(strings.Fields(line))
		require.NoError(t, err)
		assert.Equal(t, want, l.Nodes(100), line)
	}
}
