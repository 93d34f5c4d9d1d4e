package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheReportSaysWhetherTheCacheServedTheJob(t *testing.T) {
	c := inCentre(t, `mkdir -p backing/data/set backing/code; head -c 8M /dev/zero >backing/data/set/big; echo 'x = 1' >backing/code/plain.py
batch --nodes=1 <<'END'
#!/bin/sh -e
seen() { echo "exec 3<$1; $2; sleep 2"; }
treecache run -- srun true 2>nothing
treecache run -- srun sh -c "$(seen /shared/storage/data/set/big 'cat {treecache}/shared/storage/env/data')" 2>around
treecache run -- srun sh -c "$(seen {treecache}/shared/storage/data/set/big 'wc -c <&3; cksum {treecache}/shared/storage/data/set/big')" 2>through
PYTHONPATH={treecache}/shared/storage/code treecache run -- srun python3 -c 'import plain' 2>uncompiled
END`)
	assert.Contains(t, c.file(t, "nothing"), "treecache: the cache did NOT serve this job")
	assert.Regexp(t, `(?s)served only PART.*bypassed .*"/shared/storage/data/set".* 8.0 MiB.*advice .*--in-place`, c.file(t, "around"))
	assert.Contains(t, c.file(t, "through"), "the cache was used: ranks got 8.0 MiB")
	assert.NotContains(t, c.file(t, "through"), "advice")
	assert.Regexp(t, `(?s)\d lookups? of .pyc files found none.*compileall`, c.file(t, "uncompiled"))
}

func TestTheReportClaimsNoJobWhoseEnvironmentWasLeftOnStorage(t *testing.T) {
	c := inCentre(t, centreSoftware+`batch --nodes=1 <<END
#!/bin/sh -e
PATH=$at/conda/bin:\$PATH treecache run --report report -- srun sh -c 'cat {treecache}/shared/storage/env/data; entry'
END`)
	assert.NotContains(t, c.stderr, "served this job")
	assert.Regexp(t, `"served": false,\s*"left": \[\s*"/shared/storage/projects/me/conda/bin"`, c.file(t, "report"))
}

func TestTheReportNoticesManySmallFilesReadAroundTheCache(t *testing.T) {
	c := inCentre(t, `mkdir -p backing/data/set/images; (cd backing/data/set/images; seq 1500 | split -l1 -a4)
ls backing/data/set/images | sed 's,^,/shared/storage/data/set/images/,' >manifest
batch --nodes=1 <<'END'
#!/bin/sh -e
treecache run --report report -- srun python3 -c '
open("{treecache}/shared/storage/env/data").read()
for path in open("manifest"): open(path.strip()).read()'
END`)
	assert.Regexp(t, `(?s)served only PART.*bypassed .*"/shared/storage/data/set/images"`, c.stderr)
	assert.Contains(t, c.file(t, "report"), `"served": false`)
}

func TestStaleBytecodeBringsAdviceBesideAnyOther(t *testing.T) {
	c := inCentre(t, `mkdir -p backing/code backing/data/set; head -c 8M /dev/zero >backing/data/set/big
echo 'x = 1' >backing/code/stale.py; python3 -m compileall -q backing/code; echo 'x = 22' >backing/code/stale.py
batch --nodes=1 <<'END'
#!/bin/sh -e
PYTHONPATH={treecache}/shared/storage/code treecache run -- srun python3 -c '
import stale, time
around = open("/shared/storage/data/set/big"); time.sleep(2)'
END`)
	assert.Regexp(t, `advice .*--in-place.*\n.*advice .*compileall`, c.stderr)
}

func TestAFileThatWasWarmedForARankCountsAsServed(t *testing.T) {
	c := inCentre(t, `batch --nodes=1 <<'END'
#!/bin/sh -e
treecache run -q --record order -- srun cat {treecache}/shared/storage/env/data
treecache run --order order --report warmed -- srun sh -c 'sleep 2; cat {treecache}/shared/storage/env/data'
treecache run --order order --report unused -- srun sleep 2
END`)
	assert.Regexp(t, `(?s)"served": true.*"reads": 0`, c.file(t, "warmed"))
	assert.Contains(t, c.file(t, "unused"), `"served": false`)
}

func TestALaunchFromALoginNodeGetsItsReport(t *testing.T) {
	c := inCentre(t, `as-user salloc -Q -N2 treecache run -- srun cat {treecache}/shared/storage/env/data`)
	assert.Contains(t, c.stderr, "the cache was used")
}
