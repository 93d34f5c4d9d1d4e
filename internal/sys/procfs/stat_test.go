package procfs

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAStatIsParsedWhateverItsName(t *testing.T) {
	text := "7 (a) S (b) D 1 2 3 34816 -1 0 0 0 0 0 50 9 0 0 20 0 4 0 1200 0 0 0 0 0 0 0 0 256 0 0\n"
	assert.Equal(t, Stat{
		Name: "a) S (b", State: "D", Parent: 1, Group: 2, Session: 3, Terminal: 34816, Threads: 4,
		Start: 12 * time.Second, UserTime: time.Second / 2, Killed: true,
	}, ParseStat(text))
	assert.Zero(t, ParseStat(""))

	own := ParseStat(Read(os.Getpid(), "stat"))
	assert.Equal(t, os.Getppid(), own.Parent)
	assert.LessOrEqual(t, own.Start, SinceBoot())
}
