package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// condaEnv returns the environment that `scripts/python-env --tests` made.
func condaEnv(t *testing.T) string {
	if os.Getenv("TREECACHE_TEST_ENV") == "" {
		t.Skip("set TREECACHE_TEST_ENV to an environment from `scripts/python-env --tests`")
	}
	env, err := filepath.Abs(os.Getenv("TREECACHE_TEST_ENV"))
	require.NoError(t, err)
	return env
}

// A site is a conda environment, and the directory that testdata/software/install.sh fills.
type site struct {
	env, dir string
	works    []string // the names of the scripts in dir/work
}

func installSite(t *testing.T) site {
	s := site{env: condaEnv(t), dir: openDir(t)}
	startProgram(t, "testdata/software/install.sh", s.dir, s.env).wait(t).ok(t)
	scripts, err := os.ReadDir(s.dir + "/work")
	require.NoError(t, err)
	for _, script := range scripts {
		s.works = append(s.works, script.Name())
	}
	return s
}

// rank returns the command whose rank i runs the i-th work, and writes to out.
func (s site) rank(out string) []string {
	return append([]string{s.dir + "/rank.sh", out, s.dir, s.env}, s.works...)
}

// save saves both trees, and returns the flags that serve them so.
func (s site) save(t *testing.T) (flags []string) {
	dir := openDir(t)
	for i, tree := range []string{s.env, s.dir} {
		file := filepath.Join(dir, strconv.Itoa(i))
		startProgram(t, treecachePath, "snapshot", "save", tree, "--out", file).waitWhileItReads(t).ok(t)
		flags = append(flags, "--snapshot", file)
	}
	startProgram(t, "chmod", "-R", "a+rX", dir).wait(t).ok(t)
	return flags
}

// onPlainDisk runs every work with no cache, and returns where the results are.
func (s site) onPlainDisk(t *testing.T) (out string) {
	out = openDir(t)
	var ranks []*process
	for i := range s.works {
		ranks = append(ranks, asUser(t, append([]string{"env", fmt.Sprint("TREECACHE_RANK=", i)}, s.rank(out)...)...))
	}
	for _, p := range ranks {
		p.wait(t).ok(t)
	}
	return out
}

func readText(t *testing.T, dir, name string) string {
	text, err := os.ReadFile(filepath.Join(dir, name))
	require.NoError(t, err)
	return string(text)
}

func TestRealSoftwareGivesTheSameResultsAsOnPlainDisk(t *testing.T) {
	ownCores(t, 16)
	s := installSite(t)
	sources := map[string][]string{"live": nil, "saved": alsoInPlace(s.save(t)...)}
	ways := map[string]struct{ flags, before []string }{
		"prefix":   {[]string{"--path", s.env, "--path", s.dir}, []string{"env", "BY_PREFIX=1"}},
		"in place": {[]string{"--in-place", s.env, "--in-place", s.dir}, nil},
	}
	plain := s.onPlainDisk(t)
	for source, sourceFlags := range sources {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			for name, way := range ways { // in turn, since each keeps nine ranks busy
				t.Run(name, func(t *testing.T) {
					out := openDir(t)
					// A node for each work, so that nearly all read through a peer.
					local := []string{treecachePath, "local", "--nodes", strconv.Itoa(len(s.works)), "--cache-size", "256MiB"}
					r := asUser(t, slices.Concat(local, sourceFlags, way.flags, []string{"--"}, way.before, s.rank(out))...).wait(t)
					r.ok(t)
					for _, work := range s.works {
						assert.Regexp(t, `^((fuse|overlay).*\n){2}$`, readText(t, out, work+".filesystems"))
						assert.NotEmpty(t, readText(t, plain, work), work)
						assert.Equal(t, readText(t, plain, work), readText(t, out, work), work)
					}
				})
			}
		})
	}
}

func TestTiedTreesDoNotLeakInPlace(t *testing.T) {
	ownCores(t, 8)
	needRoot(t)
	t.Parallel()
	s := installSite(t)
	script := fmt.Sprintf(`export SITE=$1%s ENV=%s PYTHONDONTWRITEBYTECODE=1; sh -eu "$SITE/work/trees.sh"`, s.dir, s.env)
	want := startProgram(t, "sh", "-c", script).wait(t).ok(t)

	openDir(t) // which lets the user into all of this test's directories
	for _, storage := range []string{s.dir, s.env} {
		h := startHosts(t, storage, "--in-place", storage)
		h.each(t, script, want)
		h.assertOnlyTheRootAsked(t)
	}

	// By the prefix alone they do leak, so the counts above can tell.
	h := startHosts(t, s.dir)
	h.each(t, `set "$TREECACHE_PREFIX"; `+script, want)
	for i := range h.nodes {
		assert.Positive(t, h.storage.Counts().Clients[fmt.Sprint(i)].Reads)
	}
}

func TestACondaEnvironmentInPlaceIsReadOnlyByTheRoot(t *testing.T) {
	ownCores(t, 8)
	env := condaEnv(t)
	needRoot(t)
	t.Parallel()
	openDir(t)
	h := startHosts(t, env, "--in-place", env)
	h.libraries = env + "/lib"
	h.each(t, "cd "+env+`; export CONDA_PREFIX=$PWD PATH=$PWD/bin:$PATH
		for hook in etc/conda/activate.d/*.sh; do [ ! -e "$hook" ] || . "$hook"; done
		f2py -v >/dev/null; python -c 'import sys, torch; print(sys.prefix, int(torch.ones(3).sum()))'`, env+" 3\n")
	h.assertOnlyTheRootAsked(t)
}
