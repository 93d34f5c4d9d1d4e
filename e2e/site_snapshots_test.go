package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// Each launch is a user's first, of a stack of 300 Python modules whose modulefile names a snapshot.
func TestACentresSnapshotOnlySpeedsUpWhatIsCachedAndIsNeverStale(t *testing.T) {
	ownCores(t, 4)
	disk := t.TempDir()
	shell(t, disk, `mkdir stack; for i in $(seq 300); do echo "n = $i" >stack/m$i.py; done`)
	server := serveStandin(t, standin.Config{Dir: disk, Age: time.Hour})
	top := mountStandin(t, server, "root")
	treecache(t, "snapshot", "save", top+"/stack", "--out", disk+"/stack.snap").ok(t)
	launch := func(sum string, variables ...string) (filesRead int, stderr string) {
		time.Sleep(standin.CacheTime + time.Second/10)
		server.Reset()
		r := startProgram(t, "env", slices.Concat(
			[]string{"PYTHONPATH=" + top + "/stack", "TREECACHE_SNAPSHOTS=" + top + "/stack.snap", "TREECACHE_MEMORY=" + t.TempDir()}, variables,
			[]string{treecachePath, "local", "--nodes", "1", "--", "python3", "-Bc", `import sys
print(sum(__import__(f"m{i}").n for i in range(1, 301)), "/mnt/" in sys.modules["m1"].__file__, open("/proc/self/uid_map").read().split()[2] == "1")`})...).wait(t)
		assert.Equal(t, sum, r.ok(t), "the sum, and whether it came through the cache, and in a namespace")
		for file := range server.Counts().Files {
			filesRead += strings.Count(file, ".py")
		}
		return filesRead, r.stderr
	}
	named := "TREECACHE_SOFTWARE=" + top + "/stack"
	read, _ := launch("45150 True False\n", named)
	assert.Zero(t, read)

	shell(t, disk+"/stack", `sed -i s/7/8/ m7.py
		cp -p m9.py ../old; echo 'n = 0' 1<>m9.py; touch -r ../old m9.py
		echo 'n = 200' >../older; touch -d '1 year ago' ../older; mv ../older m300.py`)
	read, _ = launch("45042 True False\n", named)
	assert.Equal(t, 3, read, "after sed -i, an edit in place and a rollback")

	launch("45042 False False\n")
	_, stderr := launch("45042 True False\n", named, "TREECACHE_SNAPSHOTS=/absent::"+top+"/old")
	assert.Contains(t, stderr, `ignoring "/absent"`)
	assert.Contains(t, stderr, `ignoring "`+top+`/old"`)
}

// The stand-in is read-only, so the installer writes to what it serves, and waits for its clients to forget.
func TestAJobLoadsAStackFromTheSnapshotThatAnotherUserSaved(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, `echo 'installer:*:4300:4300::/shared:/bin/sh' >>/etc/passwd; echo 'installer:x:4300:' >>/etc/group
mkdir -p backing/sw/stack
for i in $(seq 300); do echo "n = $i" >backing/sw/stack/m$i.py; done
chown -R installer: backing/sw
sleep 41 # a snapshot proves nothing of files that had changed more recently
setpriv --reuid installer --regid installer --clear-groups treecache snapshot save storage/sw/stack --out backing/sw/stack.snap --public >&2
sleep 3.1
standin counts --server 10.1.0.254:7000 --reset >/dev/null
batch --nodes=2 <<'END'
#!/bin/sh -e
stack=/shared/storage/sw/stack
export PYTHONPATH=$stack TREECACHE_SOFTWARE=$stack TREECACHE_SNAPSHOTS=$stack.snap
treecache run -- srun python3 -Bc 'import sys; print(sum(__import__(f"m{i}").n for i in range(1, 301)), "/mnt/" in sys.modules["m1"].__file__)'
END`, "work-on-storage") // for a mount that is open to both users
	assert.Equal(t, []string{"45150 True", "45150 True"}, c.lines(), "the sum, and whether it came through the cache")
	files := c.counts(t).Files
	assert.NotEmpty(t, files)
	for file := range files {
		require.Contains(t, file, "sw/stack.snap", "nothing else is read")
	}
}

func TestSavingForOthersRefusesWhatTheyCouldNotRead(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, "mkdir -p home/tree/sub; echo key >home/tree/sub/licence; chmod -R a+rX home")
	own := strings.TrimSpace(shell(t, dir, "id -g"))
	save := func(flags ...string) result {
		return treecache(t, append([]string{"snapshot", "save", dir + "/home/tree", "--out", dir + "/s"}, flags...)...)
	}
	for name, closed := range map[string]string{"home/tree/sub/licence": "o-r", "home/tree/sub": "o-r", "home/tree": "o-x", "home": "o-x"} {
		shell(t, dir, "chmod "+closed+" "+name)
		r := save("--public")
		assert.Equal(t, 1, r.code)
		assert.Contains(t, r.stderr, `everyone could read the snapshot, but cannot read "`+dir+"/"+name+`"`)
		assert.NoFileExists(t, dir+"/s")
		shell(t, dir, "chmod -R a+rX home")
	}

	shell(t, dir, "chmod 640 home/tree/sub/licence")
	save("--group", own).ok(t)
	shell(t, dir, "chmod 600 home/tree/sub/licence")
	assert.Contains(t, save().stderr, "group "+own+" could read the snapshot", "a later save keeps the readers, and so the check")
	shell(t, dir, "chmod 644 home/tree/sub/licence")
	save("--public").ok(t)
	info, err := os.Stat(dir + "/s")
	require.NoError(t, err)
	assert.EqualValues(t, 0o444, info.Mode())
}
