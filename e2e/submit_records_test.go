package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestARunThatCameBySSHGetsNoLiveCodeInAFrozenJob(t *testing.T) {
	c := inCentre(t, freezing+`cat >/shared/job <<'END'
#!/bin/bash
for setting in "" SLURM_JOB_ID=$SLURM_JOB_ID SSH_CONNECTION=; do
	ssh n2 $setting /shared/bin/treecache run -q --no-remember -- /projects/me/env/bin/python $PWD/train.py ssh || echo refused
done
END
job=$(me treecache submit -- sbatch --parsable --hold --nodes=2 --error=/shared/logs/errors /shared/job)
install 2; me scontrol release $job; await idle; cd /shared; cat logs/job.out; cat logs/errors >&2`)
	assert.Equal(t, "refused\n1 ssh\n2 ssh\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "put SLURM_JOB_ID=")
}

// The jobs' own squeue times out whenever it is asked for a comment.
func TestAtASiteAJobKnowsWhetherItIsFrozenWithoutAsking(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, `mkdir fs; install -d -o scientist backing/me{,/work}; bindfs backing fs; cd fs/me/work
`+smallVenv+`env=/shared/fs/me/env
me() { as-user TREECACHE_MEMORY=/shared/fs/me/cache SBATCH_OUTPUT=/shared/%x.out SBATCH_ERROR=/shared/%x.err PATH=$env/bin:$PATH "$@"; }
install -D /dev/stdin /shared/silent/squeue <<END
#!/bin/sh
case \$* in *Comment*) echo slurm_load_jobs error: Socket timed out >&2; exit 1 ;; esac
exec $(command -v squeue) "\$@"
END
cat >/shared/job <<END
#!/bin/bash
export PATH=/shared/silent:\$PATH TREECACHE_MEMORY=/tmp/\$1
treecache run -q -- python train.py \$1
ssh \$SLURMD_NODENAME PATH=\$PATH treecache run -q --no-remember -- python $PWD/train.py \$1
END
jobs=$(me treecache submit -- sbatch --parsable --hold -J frozen /shared/job frozen)
jobs+=,$(me sbatch --parsable --hold -J plain /shared/job plain),$(me sbatch --parsable --hold -J noted --comment=mine --export=PATH /shared/job noted)
echo 'version = 2' >$package
me scontrol release $jobs; await idle; cd /shared; cat {frozen,plain,noted}.out; cat *.err >&2; umount --lazy fs`, "treecache", release)
		assert.Equal(t, "1 frozen\n1 frozen\n2 plain\n2 plain\n2 noted\n2 noted\n", c.stdout, c.stderr)
	})
}

func TestSbatchsTrialSeesEveryScriptAndSpoilsNone(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, freezing+`script() { echo '#!/bin/sh'; printf '#SBATCH %s\n' "$@"; echo /shared/ranks.sh made; }
try() { me treecache submit -- sbatch --hold "$@" 2>&1 | grep -o 'leave out --clusters\|shorten it' || true; }
script --quiet --clusters=other >/shared/elsewhere; try /shared/elsewhere; try </shared/elsewhere
try --comment=$(printf %01000d 0) /shared/ranks.sh
script --comment=$(printf %01000d 0) >/shared/long; try /shared/long
ls /projects/me/cache/*/snapshots 2>/dev/null || echo unsaved
script '-Q --comment=mine' >/shared/quiet; try /shared/quiet
me bash -c 'treecache submit -- sbatch --hold <(cat /shared/quiet)' >&2
squeue --noheader --format=%k | sed 's/treecache:.*/MARK/'
install 2; me scontrol release $(squeue --noheader --format=%F | paste -sd,); await idle; ran; cd /shared`, release)
		assert.Equal(t, "leave out --clusters\nleave out --clusters\nshorten it\nshorten it\nunsaved\nmine MARK\nmine MARK\n1 made\n1 made\n", c.stdout)
	})
}

func TestARankOfAFrozenJobCanSubmitAnother(t *testing.T) {
	c := inCentre(t, freezing+`on n1 sh -c 'umount /projects; bindfs /shared/backing /projects'
echo 'import subprocess; subprocess.run("treecache submit -- sbatch --quiet -w n1 /shared/ranks.sh next".split(), check=True)' >driver.py
job=$(me treecache submit -- sbatch --parsable --hold -w n1 --error=/shared/logs/errors --wrap='treecache run -q -- srun python driver.py')
install 2; me scontrol release $job; await idle; cat /shared/logs/errors >&2; ran; cd /shared`)
	assert.Equal(t, "2 next\n", c.stdout)
}

func TestAtASiteABareStepOfAFrozenJobRunsNoLiveCodeByThePrefix(t *testing.T) {
	c := inCentre(t, `mkdir fs; install -d -o scientist backing/me{,/work}; bindfs backing fs; cd fs/me/work
`+smallVenv+`env=/shared/fs/me/env
me() { as-user TREECACHE_MEMORY=/shared/fs/me/cache SBATCH_OUTPUT=/shared/%x.out SBATCH_ERROR=/shared/%x.err PATH=$env/bin:$PATH "$@"; }
held() { me $freeze sbatch --parsable --hold --job-name=$1 "${@:3}" --wrap="$2 python /treecache$PWD/train.py $1"; }
byPrefix="PATH=/treecache$env/bin:\$PATH" freeze=
jobs=$(held plain "$byPrefix srun"); freeze='treecache submit --'
jobs+=,$(held shared "$byPrefix srun"),$(held wrapped "$byPrefix treecache run -q -- srun")
jobs+=,$(held whole "$byPrefix srun" --exclusive),$(held activated srun --exclusive)
printf '#!%s\nimport model; print(model.version, "tool")\n' $env/bin/python >$env/bin/tool; chmod +x $env/bin/tool
jobs+=,$(held script "srun /treecache$env/bin/tool" --exclusive),$(held env "srun env A=1" --exclusive)
jobs+=,$(held advised "treecache run -q -- srun /treecache$env/bin/tool" --exclusive)
echo 'version = 2' >$package
me scontrol release $jobs; await idle; cd /shared; cat {plain,shared,wrapped,whole,activated,script,env,advised}.out; cat *.err >&2; umount --lazy fs`, "treecache shared-nodes")
	assert.Equal(t, "2 plain\n1 wrapped\n1 whole\n1 tool\n", c.stdout, c.stderr)
	assert.Contains(t, c.file(t, "shared.err"), "since the job shares its nodes; put `treecache run --` before srun")
	for _, name := range []string{"activated", "script", "env"} {
		assert.Contains(t, c.file(t, name+".err"), `runs "/shared/fs/me/env/bin/python", which is live code; put `+"`treecache run --`")
	}
}

func TestALookIntoAFrozenJobFromOutsideDoesNotCancelIt(t *testing.T) {
	c := inCentre(t, `mkdir fs; install -d -o scientist backing/me{,/work}; bindfs backing fs; cd fs/me/work
`+smallVenv+`env=/shared/fs/me/env
me() { as-user TREECACHE_MEMORY=/shared/fs/me/cache SBATCH_OUTPUT=/shared/out PATH=$env/bin:$PATH "$@"; }
me treecache submit -- sbatch -Q --wait --exclusive --wrap="srun /treecache$env/bin/python -c 'print(1)'; until [ -e /shared/go ]; do sleep 0.1; done" & job=$!
await grep -qsx 1 /shared/out
me srun --jobid=$(squeue -h -o %A) --overlap /treecache$env/bin/python -c 'print("seen")'
touch /shared/go; wait $job; await idle; cd /shared; umount --lazy fs`, "treecache")
	assert.Equal(t, "seen\n", c.stdout, c.stderr)
}
