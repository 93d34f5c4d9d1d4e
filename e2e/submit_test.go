package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// freezing is smallVenv in manualsPaths, with a store on shared storage. `install N` changes the package in place,
// and adds another. The jobs write to /shared/logs, and `ranks.sh NAME` prints NAME after the version that its rank has.
const freezing = manualsPaths + smallVenv + `chown scientist train.py
me() { as-user TREECACHE_MEMORY=/projects/me/cache SBATCH_OUTPUT=/shared/logs/%x.out SBATCH_OPEN_MODE=append PATH=/projects/me/env/bin:$PATH "$@"; }
install() { echo "version = $1" >$package; as-user mkdir $(dirname $package)/added$1; }
versions() { echo "versions: $(ls /projects/me/cache/submitted-*/snapshots/env-*.versions/*.snap | wc -l)"; }
cat >/shared/ranks.sh <<'END'
#!/bin/bash
export PATH=/projects/me/env/bin:/shared/bin:/usr/bin:/bin SLURM_EXPORT_ENV=ALL
treecache run -q -- ${LAUNCHER-srun} python train.py "$@" >>/shared/logs/ran || echo "$1 failed" >>/shared/logs/ran
END
chmod +x /shared/ranks.sh
ran() { sort /shared/logs/ran; rm /shared/logs/ran; }
`

func TestSlurmsJobsRunWhatWasFrozenAtTheirSubmission(t *testing.T) {
	c := inCentre(t, freezing+`
cat >/shared/requeued.sh <<'END'
#!/bin/bash
#SBATCH --hold --comment="my own"
/shared/ranks.sh requeued${SLURM_RESTART_COUNT-0}
[ -n "${SLURM_RESTART_COUNT-}" ] || { scontrol update job=$SLURM_JOB_ID comment=replaced; scontrol requeuehold $SLURM_JOB_ID; sleep 100; }
END
freeze() { me treecache submit "$@"; }
held() { freeze -- sbatch --parsable --hold --job-name=$1 "${@:2}" /shared/ranks.sh $1; }
held array --array=1-2 --nodes=2 >/dev/null
held none --export=NONE --comment mine >/dev/null
freeze -- sbatch --quiet --hold <<<$'#!/bin/sh\nsbatch --quiet /shared/ranks.sh child; env -i LAUNCHER= /shared/ranks.sh parent'
requeued=$(freeze -- sbatch --parsable /shared/requeued.sh)
record=$(held record); rm $(squeue --noheader --jobs=$record --format=%k | cut -d: -f2)
me sbatch --quiet --hold /shared/ranks.sh plain
versions
install 2
held version >/dev/null; rm $(realpath /projects/me/cache/submitted-*/snapshots/env-*.snap)
install 3
squeue --noheader --format='%r %k' | sed 's/treecache:.*/MARK/' | sort | uniq -c | tr -s ' '
me scontrol release $(squeue --noheader --format=%F | paste -sd,)
only() { [ "$(squeue --noheader --Format='JobID: ,RestartCnt: ,State:')" = "$1" ]; }
await only "$requeued 1 PENDING"
scontrol update job=$requeued starttime=now; me scontrol release $requeued
await idle
ran
cat /shared/logs/*.out >/shared/logged

freeze -- sbatch --quiet --wait --wrap='/shared/ranks.sh waited; exit 7' || echo "status $?"
ran
forgotten() { [ -z "$(squeue --noheader --states=all)" ]; }
await forgotten
freeze -- sbatch --quiet --hold /shared/ranks.sh
versions
scancel --user=scientist; cd /shared`, "CENTRE_CONF=MinJobAge=2")
	assert.Equal(t, `versions: 1
 1 JobHeldUser (null)
 4 JobHeldUser MARK
 1 JobHeldUser mine MARK
 1 JobHeldUser my own MARK
1 array
1 array
1 array
1 array
1 none
1 parent
1 requeued0
1 requeued1
3 child
3 plain
record failed
version failed
status 7
3 waited
versions: 1
`, c.stdout)
	assert.Equal(t, 2, strings.Count(c.file(t, "logged"), "but that is lost"))
	assert.Contains(t, c.file(t, "logged"), "has changed since the job was submitted")
}
