package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func TestPlanningSeeksNoMissingPathTwiceThoughTheClientKeepsNoMiss(t *testing.T) {
	ownCores(t, 4)
	disk := t.TempDir()
	for _, name := range []string{"conda/conda-meta/history", "conda/bin/python", "conda/lib/a", "stack/tool", "input/a"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(disk+"/"+name), 0o755))
		require.NoError(t, os.WriteFile(disk+"/"+name, []byte("#!/bin/sh\n"), 0o755))
	}
	for name, line := range map[string]func(top string) []string{
		"an environment": func(top string) []string { return []string{"--", top + "/conda/bin/python"} },
		"named trees": func(top string) []string {
			return []string{"--software", top + "/stack", "--in-place", top + "/stack", "--path", top + "/stack", "--path", top + "/input", "--", top + "/stack/tool"}
		},
		"a snapshot": func(top string) []string {
			snapshot := t.TempDir() + "/snapshot"
			treecache(t, "snapshot", "save", top+"/stack", "--out", snapshot).ok(t)
			return []string{"--snapshot", snapshot, "--in-place", top + "/stack", "--", top + "/stack/tool"}
		},
	} {
		server := serveStandin(t, standin.Config{Dir: disk, Age: time.Hour})
		args := line(mountStandinWith(t, server, t.TempDir(), standin.MountOptions{ForgetMisses: true}))
		before := server.Counts().Missing
		remembering(t, t.TempDir(), append([]string{"local", "--nodes", "1", "--cache-size", "64MiB"}, args...)...).wait(t).ok(t)
		after := server.Counts().Missing
		assert.NotEmpty(t, after, name)
		for path, lookups := range after {
			assert.LessOrEqual(t, lookups-before[path], 1, "%s: %s", name, path)
		}
	}
}
