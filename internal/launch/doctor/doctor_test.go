package doctor

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAClockIsBlamedOnlyForWhatRoundingCannotExplain(t *testing.T) {
	before := time.Unix(100, 900e6)
	after := before.Add(20 * time.Millisecond)
	for stamp, want := range map[time.Time]time.Duration{
		before.Add(-4 * time.Millisecond): 0,
		time.Unix(100, 0):                 0,
		time.Unix(99, 0):                  890 * time.Millisecond,
		before.Add(-time.Second):          990 * time.Millisecond,
		after.Add(time.Second):            time.Second,
	} {
		assert.Equal(t, want, leastGap(before, stamp, after), stamp)
	}
}

func TestAMissingDirectoryIsNamedWithARemedy(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "missing")
	for _, f := range []Finding{checkSpace(Options{TmpDir: missing}), checkClock(missing, time.Second)} {
		assert.NotEqual(t, OK, f.Verdict)
		assert.Contains(t, f.Detail, missing)
		assert.Contains(t, f.String(), "remedy: ")
	}
}

func TestABusyPortIsNoFailure(t *testing.T) {
	l, err := net.Listen("tcp", "localhost:0")
	require.NoError(t, err)
	defer l.Close()
	f := checkPorts(l.Addr().(*net.TCPAddr).Port)
	assert.Equal(t, OK, f.Verdict, f)
}

func TestTheCacheSizeShownIsTheOneThatLaunchesGet(t *testing.T) {
	assert.Contains(t, checkSpace(Options{TmpDir: t.TempDir(), CacheSize: 128 << 20}).Detail, "the default cache is 128 MiB")
}
