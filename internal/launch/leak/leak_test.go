package leak

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func tree(t *testing.T, files map[string]string) (prefix string) {
	prefix, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	for name, text := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(prefix+name), 0o755))
		require.NoError(t, os.WriteFile(prefix+name, []byte(text), 0o755))
	}
	return prefix
}

func TestVenvLeaksUntilAllThatItNamesIsInPlace(t *testing.T) {
	prefix := tree(t, map[string]string{
		"/p/venv/bin/pip":    "#!/p/venv/bin/python\n",
		"/p/venv/pyvenv.cfg": "home = /p/base/bin\r\nversion = 3.12\r\n",
		"/p/venv/lib/python3.12/site-packages/mine.pth": "import os\n/gone\n/p/src\n",
		"/p/base/bin/python":                            "", "/p/src/mine.py": "",
	})
	leaks := Find(prefix, "/p/venv", nil)
	assert.Equal(t, []Leak{
		{"a script's interpreter", "bin/pip", "/p/venv"},
		{"the base Python", "pyvenv.cfg", "/p/base"},
		{"a search path", "lib/python3.12/site-packages/mine.pth", "/p/src"},
	}, leaks)
	assert.Contains(t, Advice("/p/venv", leaks), `add --in-place "/p/venv" --in-place "/p/base" --in-place "/p/src"`)
	assert.Equal(t, leaks[1:], Find(prefix, "/p/venv", []string{"/p/venv"}))
	assert.Empty(t, Find(prefix, "/p/venv", []string{"/p"}))
}

func TestAbsoluteRPathLeaks(t *testing.T) {
	prefix := tree(t, map[string]string{"/spack/app/bin/main.c": "int main(){}", "/spack/zlib/lib/libz.so": ""})
	bin := prefix + "/spack/app/bin/"
	out, err := exec.Command("cc", "-o", bin+"app", bin+"main.c", "-Wl,-rpath,$ORIGIN/../lib:/usr/lib:/spack/zlib/lib").CombinedOutput()
	require.NoError(t, err, "%s", out)
	assert.Equal(t, []Leak{{"an RPATH", "bin/app", "/spack/zlib/lib"}}, Find(prefix, "/spack/app", nil))
}

func TestDataAndTheSystemsOwnPythonAreNoLeaks(t *testing.T) {
	prefix := tree(t, map[string]string{"/data/bin/a": "#!/bin/sh\n", "/data/pyvenv.cfg": "home = /usr/bin\n", "/usr/bin/python": ""})
	assert.Empty(t, Find(prefix, "/data", nil))
	assert.Empty(t, Find(prefix, "/data/bin/a", nil))
}
