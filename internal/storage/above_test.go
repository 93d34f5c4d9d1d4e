package storage

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestNothingIsTakenFromBelowADirectoryThatWasMovedAndPutBack(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{}) // whose server goes by paths
	s.write("env/lib/small", "v1", "env/lib/large", large, "env/lib/sub/a", "", "other/a", "a")
	j := s.start()
	j.stat("env/lib/large")
	j.stat("env/lib/sub")
	s.rename("env", "old")
	s.rename("old", "env")
	for range 2 {
		j.refuses("env/lib/small", unix.ESTALE)
		j.refuses("env/lib/large", unix.ESTALE)
		assertRefusal(t, unix.ESTALE, j.alone("env/lib/missing"))
		_, err := j.names("env/lib/sub")
		assertRefusal(t, unix.ESTALE, err)
		j.changeRoot()
	}
	j.gives("other/a", "a")
}

func TestOutputBesideAndAboveTheInputIsNotTakenForAMove(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{})
	s.write("me/run/in/small", "v1", "me/run/in/large", large, "soft/env/lib/a", "a")
	j := s.start("me/run/in", "soft/env")
	s.write("out", "", "me/out", "", "me/run/out/log", "", "me/run/in/out", "")
	s.rename("me/run/out", "me/done")
	s.write("soft/log", "")
	s.chmod("soft/env", 0o775)
	results := time.Now()
	time.Sleep(2 * time.Second)
	require.NoError(t, os.Chtimes(s.at("me/run"), results, results)) // as cp -a does
	j.gives("me/run/in/small", "v1")
	j.gives("me/run/in/large", large)
	j.gives("soft/env/lib/a", "a")
}

func TestAFileWithChecksumsIsReadWhateverHappensAboveIt(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{})
	s.write("snaps/env.snap", large)
	j := s.startWith(Config{Checked: []string{s.top + "/snaps/env.snap"}})
	j.stat("snaps/env.snap")
	s.rename("snaps", "old")
	s.rename("old", "snaps")
	j.gives("snaps/env.snap", large)
}
