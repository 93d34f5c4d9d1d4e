package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/account"
)

// driver is a program that runs its arguments. It counts as one process, and so may have a tree in place where a script may not.
const driver = `python3 -c 'import os, sys; os.execvp(sys.argv[1], sys.argv[1:])'`

// savedVenv makes a venv with a console script, some data with a link to it, and a snapshot of each.
const savedVenv = `/usr/bin/python3 -m venv --without-pip env; mkdir data work; ln -s data link
site=$(echo env/lib/python3.*/site-packages); mkdir $site/greeting; echo 'word = "saved"' >$site/greeting/__init__.py; echo saved >data/f
printf '#!%s/env/bin/python -B\nimport greeting\nprint(greeting.word)\n' $PWD >env/bin/greet; chmod +x env/bin/greet
for tree in env data; do $tc snapshot save $tree --out $tree.snap >&2; done
export PATH=$PWD/env/bin:$PATH TREECACHE_CACHE_SIZE=64MiB
`

// besideSavedVenv runs script as the user, with one of the next two settings for scripts/as-user.
func besideSavedVenv(t *testing.T, groups, script string) result {
	needRoot(t)
	t.Parallel()
	argv := userArgv(t, "env", "tc="+treecachePath, "sh", "-ec", `cd "$0"; `+savedVenv+script, openDir(t))
	return startProgram(t, "env", append([]string{groups}, argv...)...).wait(t)
}

const ownGroups, noFurtherGroup = "NO_GROUPS=", "NO_GROUPS=1"

// The copies go to a plain directory, and to one that gives new files the user's primary group.
func TestACopyKeepsItsGroupUnlessTheUserAsksForInPlace(t *testing.T) {
	r := besideSavedVenv(t, ownGroups, fmt.Sprintf(`mkdir plain setgid; chmod g+s setgid; touch secret; chgrp %s secret; chmod 640 secret
copy='for to in plain setgid; do cp -p secret $to; stat -c "%%G %%a" $to/secret; rm $to/secret; done'
for flags in "--software env" "--snapshot env.snap"; do
	$tc run -q $flags -- python -c 'import os, sys; os.system(sys.argv[1])' "$copy"
	$tc run -q $flags -- sh -c "$copy" || echo refused
done`, account.Project))
	assert.Equal(t, strings.Repeat(account.Project+" 640\n"+account.Project+" 640\nrefused\n", 2), r.ok(t))
	assert.Regexp(t, `(?s)(add --in-place /\S+/env\. Ranks then run in a user namespace.*){2}`, r.stderr)
}

func TestAUserWithNoFurtherGroupStillGetsASnapshotInPlace(t *testing.T) {
	r := besideSavedVenv(t, noFurtherGroup, `echo live >data/f; $tc run -q --snapshot data.snap -- sh -c 'cat data/f link/f'`)
	assert.Equal(t, "saved\nsaved\n", r.ok(t))
}

func TestByThePrefixAloneARanksCommandRunsTheSnapshotOrIsRefused(t *testing.T) {
	r := besideSavedVenv(t, ownGroups, `echo 'word = "edited"' >$site/greeting/__init__.py; echo live >data/f
$tc run -q --snapshot env.snap -- greet
$tc run -q --snapshot data.snap -- cat $PWD/link/f {treecache}$PWD/data/f
$tc run -q --snapshot data.snap --path data -- cat data/f || echo bare word refused
mkdir $site/installed
$tc run -q --snapshot env.snap -- greet || echo install refused
$tc run -q --snapshot env.snap --in-place env -- greet`)
	assert.Equal(t, "saved\nsaved\nsaved\nbare word refused\ninstall refused\nsaved\n", r.ok(t))
	assert.Contains(t, r.stderr, "its ordinary path stays live storage")
	assert.Contains(t, r.stderr, `"data/f" leads there without {treecache}`)
	assert.Regexp(t, `site-packages" changed after the save.*to save again: .*\nTo keep the saved code, add --in-place`, r.stderr)
}

func TestByThePrefixAloneListsPatternsAndVariablesGetTheSnapshotOrAreRefused(t *testing.T) {
	r := besideSavedVenv(t, ownGroups, `echo live >data/f; echo live >data/g
printf '#!/bin/sh\nexec "$@"\n' >wrapper; chmod +x wrapper
echo 'import glob, os, sys; print(*(open(f).read().strip() for p in (sys.argv + [os.getenv("DATA")])[1].split(",") for f in glob.glob(p)))' >show.py
run="$tc run -q --snapshot data.snap --path data --"
$run /usr/bin/python3 show.py "./data/*,$PWD/link/f"
DATA=./link/f,$PWD/data/f $run /usr/bin/python3 show.py
DATA=$PWD/data/f $run ./wrapper /usr/bin/python3 show.py || echo wrapper refused
printf '#!/bin/sh\ncat "$TREECACHE_PREFIX$DATA/f" >"$DATA.copy"\n' >careful; chmod +x careful; DATA=$PWD/data $run ./careful; cat data.copy
DATA=$PWD/data $run /usr/bin/python3 -c 'import os; print(open(os.path.expandvars("$TREECACHE_PREFIX$DATA/f")).read().strip())'
DATA=link/f $run /usr/bin/python3 show.py || echo bare variable refused
$run sh -c "cat $PWD/data/f" || echo shell refused
eval "$($tc start -q --snapshot data.snap --path data)"
DATA=$PWD/link/f $tc run -- /usr/bin/python3 show.py || echo new name refused
$tc stop`)
	assert.Equal(t, "saved saved\nsaved saved\nwrapper refused\nsaved\nsaved\nbare variable refused\nshell refused\nnew name refused\n", r.ok(t))
	assert.Contains(t, r.stderr, `"link/f" leads there without {treecache}`)
	assert.Contains(t, r.stderr, "put `env -u DATA` before treecache")
	assert.Contains(t, r.stderr, `/link" leads to live storage`)
}

func TestAStepOrAPlannedRankThatWouldReadASavedTreeLiveIsRefused(t *testing.T) {
	r := besideSavedVenv(t, ownGroups, `echo live >data/f; echo 127.0.0.1 >hosts
try() { "$@" cat $PWD/data/f; "$@" cat $PWD/link/f || echo refused; }
$tc plan --hosts hosts --snapshot data.snap --path data --out job
$tc node --job job --dir $PWD/work --host 127.0.0.1 >/dev/null & trap "kill $!; wait" EXIT
try $tc exec --dir work --
eval "$($tc start -q --snapshot data.snap --path data)"
try $tc run --
$tc stop`)
	require.Equal(t, "saved\nrefused\nsaved\nrefused\n", r.ok(t))
	assert.Equal(t, 2, strings.Count(r.stderr, `/link/f" leads to live storage`))
}

// Such a script could launch past its shims, as after bash -l, and those ranks would read and write live storage.
func TestWithNoSiteAScriptIsRefusedADirectoryInPlace(t *testing.T) {
	c := inCentre(t, `printf '#!/bin/bash -l\necho ran\n' >job.sh; chmod +x job.sh
batch --nodes=2 <<'END'
#!/bin/sh
flag='--in-place /shared/storage/env'
treecache run -q $flag -- ./job.sh || echo script refused
treecache start -q $flag >/dev/null || echo start refused
treecache run -q $flag -- mpirun -n 1 nice {treecache-exec} ./job.sh || echo mark refused
treecache run -q $flag -- srun -N1 ./job.sh
treecache run -q $flag -- {treecache-exec} ./job.sh
END`)
	assert.Equal(t, "script refused\nstart refused\nmark refused\nran\nran\n", c.stdout)
	assert.Equal(t, 2, strings.Count(c.stderr, "Put `treecache run --in-place /shared/storage/env --` before each launcher's line"))
	assert.Contains(t, c.stderr, "workers that the ranks spawn would not see what is cached in place")
}
