package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// pools returns a directory whose "pool" and "project/inner" are mounts of mergerfs. Its "venv" is on other shared storage.
func pools(t *testing.T) string {
	if _, err := exec.LookPath("mergerfs"); err != nil {
		t.Skip("needs mergerfs")
	}
	top := openDir(t)
	shell(t, top, `mkdir -p 1/env/bin 1/env/conda-meta 1/data 2/data 3/bin pool project/inner venv input
echo live >2/data/f; echo served >input/f; cp /bin/echo 1/env/bin/python; : >1/order
ln -s $PWD/pool/data project/link; ln -s $PWD/input 1/shortcut
ln -s $PWD/pool/env/bin/python 3/bin; echo "home = $PWD/pool/env/bin" >3/pyvenv.cfg
chown -hR --reference . .`)
	const mergerfs = "mergerfs -o allow_other $PWD/1:$PWD/2"
	for point, mount := range map[string]string{"pool": mergerfs, "project/inner": mergerfs, "venv": "bindfs 3"} {
		shell(t, top, mount+" "+point)
		t.Cleanup(func() { shell(t, top, "umount -l "+point) })
	}
	return top
}

func TestMergerfsIsRefusedBeforeAnyRankRunsOrElseLoudly(t *testing.T) {
	needRoot(t)
	t.Parallel()
	const local = "local --nodes 1 --cache-size 64MiB --no-remember "
	top := pools(t)
	run := func(t *testing.T, line string) result {
		return asUser(t, append([]string{treecachePath}, strings.Fields(strings.ReplaceAll(line, "@", top))...)...).wait(t)
	}
	fails := func(t *testing.T, line string) result {
		r := run(t, line)
		assert.NotZero(t, r.code)
		assert.Regexp(t, `fuse.mergerfs storage .* use this path without the cache`, r.stderr)
		return r
	}
	run(t, "snapshot save @/input --out @/input.snap").ok(t)
	shell(t, top, "cp -pL input.snap 1/copy.snap")

	for name, line := range map[string]string{
		"path":              local + "--path @/pool/data -- echo ran",
		"its top":           local + "--path @/pool -- echo ran",
		"a link into it":    local + "--path @/project/link -- echo ran",
		"a link out of it":  local + "--path @/pool/shortcut -- echo ran",
		"preload":           local + "--preload @/pool/data -- echo ran",
		"software":          local + "--software @/pool/env -- echo ran",
		"in place":          local + "--in-place @/pool/data -- echo ran",
		"snapshot":          local + "--snapshot @/pool/copy.snap -- echo ran",
		"order":             local + "--order @/pool/order -- echo ran",
		"an environment":    local + "-- @/pool/env/bin/python ran",
		"a venv's base":     local + "-- @/venv/bin/python ran",
		"a save of it":      "snapshot save @/pool/data --out @/s.snap",
		"a save of its top": "snapshot save @/pool --out @/s.snap",
		"a save above it":   "snapshot save @/project --out @/s.snap",
		"a save to it":      "snapshot save @/input --out @/pool/s.snap",
		"a marked path":     local + "-- echo ran --in={treecache}@/pool/data",
	} {
		t.Run(name, func(t *testing.T) { assert.Empty(t, fails(t, line).stdout) })
	}
	for name, command := range map[string]string{
		"a link is followed":   "cat link/f",
		"a submount is read":   "cat inner/data/f",
		"a submount is listed": "ls inner",
	} {
		t.Run(name, func(t *testing.T) {
			r := fails(t, local+"--path @/project -- env -C {treecache}@/project "+command)
			assert.Empty(t, r.stdout)
			assert.Contains(t, r.stderr, "Input/output error")
		})
	}
	assert.NoFileExists(t, top+"/s.snap")

	for _, program := range []string{"@/pool/env/bin/python", "@/venv/bin/python"} {
		assert.Equal(t, "ran\n", run(t, local+"--no-find -- "+program+" ran").ok(t))
	}
}
