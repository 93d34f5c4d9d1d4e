package fstype

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMountsWhoseOptionsHideChangesHaveAFlaw(t *testing.T) {
	defer func(was string) { fstab = was }(fstab)
	fstab = t.TempDir() + "/fstab"
	require.NoError(t, os.WriteFile(fstab, []byte("a /exact gpfs rw,mtime,dev=a 0 0\nb /lazy gpfs rw,nomtime,dev=b 0 0\n"), 0o644))
	for line, want := range map[string]string{
		"/exact gpfs rw": "", "/lazy gpfs rw": "-E no", "/other gpfs rw,nomtime": "-E no",
		"/d dvs ro,attrcache_timeout=14400,cache": "14400 s", "/d dvs ro,attrcache_timeout=3": "3 s",
		"/d dvs ro,attrcache_timeout=0": "", "/d dvs rw,attrcache_timeout=0.5,cache": "", "/d dvs rw,attrcache_timeout=60": "60 s",
		"/w wekafs rw,writecache": "cache of names", "/w wekafs rw,dentry_max_age_positive=1000,dentry_max_age_negative=0": "cache of names",
		"/w wekafs rw,dentry_max_age_positive=0,dentry_max_age_negative=5": "cache of names", "/w wekafs rw,dentry_max_age_positive=0,dentry_max_age_negative=0": "",
		"/p 9p rw,cache=mmap": "", "/p 9p rw,cache=loose": "never asks again", "/p 9p rw,cache=0x8f,msize=1": "never asks again",
	} {
		var m Mount
		_, err := fmt.Sscan(line, &m.Point, &m.Type, &m.Options)
		require.NoError(t, err)
		flaw := ClientOf(m).Flaw
		assert.Equal(t, want == "", flaw == "", line)
		assert.Contains(t, flaw, want, line)
	}
}

func TestBeeGFSKeepsNamesForAsLongAsItsSettingsSay(t *testing.T) {
	file := t.TempDir() + "/beegfs-client.conf"
	for settings, want := range map[string]Client{
		"sysMgmtdHost = a\n# tuneENOENTCacheValidityMS = 60000\n":                          {NameLife: time.Second},
		"tuneDirSubentryCacheValidityMS = 2000\n tuneFileSubentryCacheValidityMS=3000\r\n": {NameLife: 3 * time.Second},
		"tuneENOENTCacheValidityMS   = 60000\n":                                            {Flaw: "hides changes for up to 1m0s (tuneENOENTCacheValidityMS)"},
	} {
		require.NoError(t, os.WriteFile(file, []byte(settings), 0o644))
		assert.Equal(t, want, ClientOf(Mount{Type: "beegfs", Options: "rw,cfgFile=" + file}), settings)
	}
	assert.True(t, Of("beegfs").WholeSeconds)
}

func TestOrangeFSIsRefusedAndCephFSHasNoClock(t *testing.T) {
	assert.NotEmpty(t, ClientOf(Mount{Type: "pvfs2"}).Flaw)
	assert.True(t, Of("ceph").WritersStamp)
}

func TestAFUSEServerIsKnownByItsSubtypeOrElseByItsSource(t *testing.T) {
	for m, isServed := range map[Mount]bool{
		{Type: "fuse.daos", Source: "dfuse"}: false, {Type: "fuse.gcsfuse", Source: "bucket"}: false, {Type: "fuse", Source: "blobfuse2"}: false,
		{Type: "fuse", Source: "/disk"}: true, {Type: "fuse.unknown", Source: "daos"}: true,
	} {
		assert.Equal(t, isServed, ClientOf(m).Flaw == "", m)
	}
}
