package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWhatALaunchSaysIsTrueAndItsAdviceWorks(t *testing.T) {
	c := inCentre(t, centreSoftware+deepProject+`
install -D bin/treecache $in/home/go/bin/treecache
install -do scientist disk/study/results scratch
echo 'print("written", file=open("results/x", "a"))' >disk/study/save.py
bindfs disk scratch

# A driver starts its workers through a shell, as Parsl does. The worker ends once it has the cache, or the node has seen that it has not.
echo 'import subprocess; subprocess.run(["srun", "bash", "-c", "python /shared/worker.py"], check=True)' >driver.py
cat >worker.py <<'END'
import os, subprocess, sys, time
cached = os.stat(sys.executable).st_dev != os.stat("/shared/storage").st_dev
while not cached and b"me/conda" not in subprocess.check_output(["treecache", "status", "--json"]):
    time.sleep(0.2)
print("worker has", "the cache" if cached else "storage")
END

batch --nodes=1 <<END
#!/bin/sh -e
$login; $conda
PATH=\$HOME/go/bin:\$PATH treecache run --report /shared/own-bin -- srun python -c 'import json' 2>/shared/nothing-left
PYTHONPATH={treecache}$at/code treecache run --report /shared/marked -- srun python {treecache}$work/pkg/m0.py 2>>/shared/nothing-left

cd /shared/scratch/study
treecache run -- srun python save.py 2>/shared/first
treecache run \$(sed -n 's/^  add the flags: //p' /shared/first) -- srun python save.py 2>/shared/second
cat results/x

treecache run -- python /shared/driver.py 2>/shared/driver
treecache run -q \$(sed -n 's/^ *advice  *add //p' /shared/driver) -- python /shared/driver.py
END`, "work-on-storage")
	assert.Contains(t, c.file(t, "own-bin"), `"served": true`)
	assert.Contains(t, c.file(t, "marked"), `"served": true`)
	assert.NotContains(t, c.file(t, "nothing-left"), "left on storage")
	assert.Contains(t, c.file(t, "second"), `cached: "/shared/scratch/study"`)
	assert.Contains(t, c.file(t, "first"), "write output by a relative or ordinary path")
	assert.Equal(t, "written\nwritten\nworker has storage\nworker has the cache\n", c.stdout)
}

func TestADryRunSaysWhereLinksLeadOutOfADirectoryInPlace(t *testing.T) {
	c := inCentre(t, `mkdir -p backing/model/{blobs,v1}; echo weights >backing/model/blobs/1; ln -s ../blobs/1 backing/model/v1/part
as-user treecache run --dry-run --in-place /shared/storage/model/v1 -- true >links
as-user treecache run --dry-run --in-place /shared/storage/model -- true >whole`)
	assert.Contains(t, c.file(t, "links"), `left on storage: "/shared/storage/model/blobs"`)
	assert.NotContains(t, c.file(t, "whole"), "left on storage")
}

func TestADryRunSaysWhatALocalDiskKeepsOutOfTheCache(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, "python3 -m venv --without-pip env")
	dryRun := func(flags ...string) string {
		return startProgram(t, treecachePath, slices.Concat([]string{"run", "--dry-run"}, flags, []string{"--", dir + "/env/bin/python"})...).wait(t).ok(t)
	}
	found, named := dryRun(), dryRun("--software", dir)
	assert.Contains(t, found, `not cached: "`+dir+`/env"`)
	assert.NotContains(t, found, "refused")
	assert.Contains(t, named, "a job on several nodes would be refused")
	assert.NotContains(t, named, "not cached:")
}

func TestAFlagThatLacksItsValueBeforeTheCommandIsNamed(t *testing.T) {
	t.Parallel()
	for flag, kind := range map[string]string{"--software": "directory", "--report": "file"} {
		r := startProgram(t, treecachePath, "run", flag, "--", "true").wait(t)
		assert.Equal(t, 1, r.code)
		assert.Contains(t, r.stderr, flag+" needs a "+kind)
	}
}

func TestARelativePathAfterThePrefixIsRefused(t *testing.T) {
	t.Parallel()
	for _, word := range []string{"{treecache}../data", "--data={treecache}data", "{treecache}~/data"} {
		r := startProgram(t, treecachePath, "run", "--", "true", word).wait(t)
		assert.Equal(t, 1, r.code)
		assert.Contains(t, r.stderr, "needs an absolute path")
	}
}
