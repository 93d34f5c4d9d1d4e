package fstype

import (
	"fmt"
	"os"
	"testing"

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
