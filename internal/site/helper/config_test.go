package helper

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func configOf(t *testing.T, text string) (Config, error) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "site.conf")
	require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
	return ReadConfig(file)
}

func TestAConfigurationIsReadAsPeopleTypeIt(t *testing.T) {
	for _, text := range []string{
		"mount = /projects\nmount = /nopt/apps\nwritable-on = login1\nwritable-on = dav*\n",
		"mount = /projects:/nopt/apps\nwritable-on = login1 dav*",
		"\ufeff# Storage\r\n\r\nMount=/projects/ # Lustre\r\n\tMOUNT\t=\t//nopt/apps  \r\nwritable-on = Login1, dav*",
		"mount = \"/projects\", '/nopt/apps',\rwritable-on =\rwritable-on\u00a0= login1 dav*\r",
	} {
		c, err := configOf(t, text)
		require.NoError(t, err, "%q", text)
		assert.Equal(t, []string{"/projects", "/nopt/apps"}, c.Mounts, "%q", text)
		assert.Equal(t, []string{"login1", "dav*"}, c.WritableOn, "%q", text)
	}
}

func TestDefaultsAreReadAsPeopleTypeThem(t *testing.T) {
	c, err := configOf(t, "mount = /a\r\n--Deadline=10m # failovers\r\ncache_size = '4 GiB'\r\nrecords = \"/a/records\"")
	require.NoError(t, err)
	assert.Equal(t, []Default{{"deadline", "10m", 2}, {"cache-size", "4 GiB", 3}}, c.Defaults)
	assert.Equal(t, "/a/records", c.Records)
}

func TestOnlyQuotesAroundAWholeDefaultAreDropped(t *testing.T) {
	for typed, value := range map[string]string{
		`ssh -o 'BatchMode yes'`:   `ssh -o 'BatchMode yes'`,
		`"ssh -o 'BatchMode yes'"`: `ssh -o 'BatchMode yes'`,
		`"/my tools/ssh" -o "A b"`: `"/my tools/ssh" -o "A b"`,
		`"ssh -T`:                  `ssh -T`,
	} {
		c, err := configOf(t, "mount = /a\nremote-shell = "+typed)
		require.NoError(t, err)
		assert.Equal(t, []Default{{"remote-shell", value, 2}}, c.Defaults)
	}
}

func TestAConfigurationOfAnEarlierReleaseIsReadWhole(t *testing.T) {
	c, err := ReadConfig("testdata/3cbe8d6.conf")
	require.NoError(t, err)
	assert.Equal(t, []string{"/projects", "/sw", "/home"}, c.Mounts)
	assert.Equal(t, []string{"login", "dav*", "login2"}, c.WritableOn)
	assert.Equal(t, "/projects/records", c.Records)
	assert.Len(t, c.Defaults, 13)
	assert.Contains(t, c.Defaults, Default{"remote-shell", "ssh -T -o BatchMode=yes", 15})
}

func TestABadConfigurationNamesItsLine(t *testing.T) {
	for line, want := range map[string]string{
		"/scratch":                   `"/scratch" is neither`,
		"mount":                      `"mount" is neither`,
		"mounts = /scratch":          `"mounts = /scratch" is neither`,
		"mount = scratch":            `"scratch" is not a plain absolute path`,
		`mount = "/my data"`:         `"data\"" is not a plain absolute path`,
		"mount = /home/*":            `"/home/*" is not a plain absolute path`,
		"mount = /a\x1b":             `"/a\x1b" is not a plain absolute path`,
		"mount = /a/..":              `"/a/.." is not shared storage`,
		"mount = /treecache/a":       `"/treecache/a" is not shared storage`,
		"mount = /projects/a":        `"/projects/a" overlaps "/projects"`,
		"deadline =":                 `"deadline =" is neither`,
		"records = /treecache/a":     `"/treecache/a" is not the one directory for records`,
		"writable-on = login[01-04]": `"login[01-04]" is not a host's name`,
	} {
		_, err := configOf(t, "# Storage\r\nmount = /projects\r\n"+line)
		assert.ErrorContains(t, err, "site.conf, line 3: "+want)
	}
	_, err := configOf(t, "# mount = /projects\n")
	require.ErrorContains(t, err, "lists no shared storage")
	_, err = ReadConfig(filepath.Join(t.TempDir(), "none"))
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestAConfigurationMatchesWholeNames(t *testing.T) {
	c := Config{Mounts: []string{"/projects"}, WritableOn: []string{"login1", "dav*", "a.centre.test"}}
	for name, want := range map[string]bool{"/projects": true, "/projects/a": true, "/projects2": false, "/": false} {
		assert.Equal(t, want, c.Serves(name), name)
	}
	for host, want := range map[string]bool{
		"login1": true, "Login1.centre.test": true, "dav7": true, "a.centre.test": true, "login10": false, "n1.login1": false,
	} {
		assert.Equal(t, want, c.Writable(host), host)
	}
	assert.False(t, Config{}.Writable("login1"))
}
