package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// These tests run the manual's scripts as they are printed.

var fencedCode = regexp.MustCompile("(?ms)^```\\w+\n(.*?)^```$")

// copyFromManual returns shell commands that save the blocks of code in a page's section as the named files, in order.
func copyFromManual(t *testing.T, page, heading string, files ...string) string {
	t.Helper()
	needRoot(t) // the ordinary user may be unable to read the manual
	_, section, _ := strings.Cut(readText(t, "..", page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := fencedCode.FindAllStringSubmatch(section, -1)
	require.Len(t, blocks, len(files), "blocks of code under %q in %s", heading, page)
	var script strings.Builder
	for i, file := range files {
		fmt.Fprintf(&script, "cat >%[1]s <<'MANUAL'\n%[2]sMANUAL\nchmod +x %[1]s\n", file, blocks[i][1])
	}
	return script.String()
}

// manualsPaths makes the manual's /projects/me, and enters its directory "work". The login node can write
// there. Nodes read it from the mock storage, and `submit NAME COMMAND...` saves what the command's jobs cost that.
const manualsPaths = `mkdir /projects
install -d -o scientist -g scientist logs backing/me{,/work}
for node in n1 n2 n3 n4; do
	rm -f mounted
	on $node standin mount --server 10.1.0.254:7000 /projects >mounted &
	await test -s mounted
done
bindfs --multithreaded backing /projects
submit() {
	as-user env SBATCH_OUTPUT=/shared/logs/%j.out SBATCH_ERROR=/shared/logs/%j.err "${@:2}" >&2
	await idle
	cat /shared/logs/*.out; cat /shared/logs/*.err >&2; rm /shared/logs/*
	standin counts --server 10.1.0.254:7000 --paths --reset >/shared/count-$1
}
cd /projects/me/work
`

// smallVenv makes the manual's environment. Its train.py prints the version of a package there, and its own arguments.
const smallVenv = `as-user python3 -m venv --without-pip ../env
package=$(echo ../env/lib/python*/site-packages)/model.py
echo 'version = 1' | as-user tee $package >/dev/null
echo 'import sys, model; sys.stdout.write(" ".join([str(model.version), *sys.argv[1:]]) + "\n")' >train.py
`

// followManual runs script in manualsPaths. Every job that it submits must succeed.
func followManual(t *testing.T, script string) centre {
	t.Helper()
	c := inCentre(t, manualsPaths+script+"\ncd /shared; squeue --noheader --states=all --format=%T | sort -u >states")
	assert.Equal(t, "COMPLETED\n", c.file(t, "states"))
	return c
}

// readsOf returns how often `submit name` saw storage serve the files whose paths end so.
func (c centre) readsOf(t *testing.T, name, ending string) (reads int) {
	t.Helper()
	for path, times := range c.saved(t, name).Files {
		if strings.HasSuffix(path, ending) {
			reads += times
		}
	}
	return reads
}

// byManual runs the manual's submit.sh, for a user whose cache directory is on shared storage.
const byManual = "XDG_CACHE_HOME=/projects/me/cache bash -e submit.sh\n"

func TestTheManualsFirstJobReadsItsEnvironmentAndCodeOnce(t *testing.T) {
	ownCores(t, 4)
	c := followManual(t, smallVenv+copyFromManual(t, "README.md", "Your first job", "job.sh", "submit.sh")+
		"submit plain sbatch job.sh\nsubmit first "+byManual+"echo 'version = 22' >$package\nsubmit second "+byManual)
	assert.Equal(t, strings.Repeat("1\n", 8)+strings.Repeat("22\n", 4), c.stdout)
	for _, caution := range []string{"prefix is temporary", "__file__", "only the prefix"} {
		assert.NotContains(t, c.stderr, caution)
	}
	assert.Equal(t, 1, c.readsOf(t, "plain", "/model.py"))
	assert.Equal(t, 1, c.readsOf(t, "plain", "/train.py"))
	for _, job := range []string{"first", "second"} {
		assert.Positive(t, c.readsOf(t, job, ".snap"))
		assert.Zero(t, c.readsOf(t, job, "/model.py"))
		assert.Equal(t, 1, c.readsOf(t, job, "/train.py"))
	}
}

func TestTheManualsSweepRunsEachRateFromASnapshot(t *testing.T) {
	ownCores(t, 4)
	c := followManual(t, smallVenv+copyFromManual(t, "docs/recipes.md", "Job arrays", "job.sh", "submit.sh")+"submit sweep "+byManual)
	assert.Equal(t, []string{"1 --rate 0.003", "1 --rate 0.01", "1 --rate 0.03", "1 --rate 0.1"}, c.lines())
	assert.Positive(t, c.readsOf(t, "sweep", ".snap"))
	assert.Zero(t, c.readsOf(t, "sweep", "/model.py"))
}

func TestTheManualsDaskClusterReadsDaskOnce(t *testing.T) {
	ownCores(t, 8)
	env := condaEnv(t)
	c := followManual(t, "cd /shared\n"+softwareMount+"software "+env+" "+env+"\ncd /projects/me/work; ln -s "+env+" ../env\n"+
		copyFromManual(t, "docs/recipes.md", "Dask", "job.sh", "analyse.py")+`
submit job TREECACHE_CACHE_SIZE=1GiB sbatch job.sh
standin counts --server 10.1.0.254:7001 --paths >/shared/count-env`)
	assert.Equal(t, "328350\n", c.stdout)
	assert.Equal(t, 1, c.readsOf(t, "env", "/distributed/__pycache__/worker.cpython-312.pyc"))
}
