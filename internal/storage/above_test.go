package storage

import (
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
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

func TestASwapThatANewNameHidesShowsInWhatWasReadBefore(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("lab/data/images/a", "v1", "lab/data/labels/a", "v1", "lab/data/labels/b", "v1")
	j := s.start("lab/data")
	j.gives("lab/data/images/a", "v1")
	images := j.stat("lab/data/images")
	s.write("lab/data.old/a", "", "lab/data/READY", "") // the stamps of the swap, and those of output
	j.gives("lab/data/labels/a", "v1")
	q.hook(hooks{attributes: func(a *fuse.Attr) {
		if a.Ino == images.Ino { // another tree's, with the same number
			a.Ctime -= 60
		}
	}})
	j.refuses("lab/data/labels/b", unix.ESTALE)
}

func TestChangesToWhatWasReadBeforeAreNotTakenForAMove(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(site){
		"output":  func(s site) { s.write("me/run/first/out", "") },
		"mode":    func(s site) { s.chmod("me/run/first", 0o700) },
		"moved":   func(s site) { s.rename("me/run/first", "me/run/done") },
		"removed": func(s site) { s.remove("me/run/first") },
		"remade":  func(s site) { s.remove("me/run/first"); s.write("me/run/first/a", "") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := onQuirks(t, &quirks{})
			s.write("me/run/first/a", "a", "me/run/second/a", "a", "me/run/second/large", large)
			j := s.start("me/run")
			j.gives("me/run/first/a", "a")
			s.write("me/log", "", "me/run/log", "")
			change(s)
			j.gives("me/run/second/a", "a")
			j.gives("me/run/second/large", large)
		})
	}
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
