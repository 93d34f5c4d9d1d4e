package storage

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

var large = noise(2*item.ChunkSize + 12345)

func TestFilesFinishedJustBeforeTheStartAreServed(t *testing.T) {
	everywhere(t, func(_ *testing.T, s site) {
		sizes := []int{0, 1, 4095, 4096, 4097, item.ChunkSize - 1, item.ChunkSize, item.ChunkSize + 1, 3 * item.ChunkSize}
		for _, size := range sizes {
			s.write(fmt.Sprint("d/", size), noise(size))
		}
		j := s.start()
		for _, size := range sizes {
			j.gives(fmt.Sprint("d/", size), noise(size))
			assert.Equal(s, size <= item.ChunkSize, j.stat(fmt.Sprint("d/", size)).Inline)
		}
	})
}

func TestEntriesSayWhatLstatSays(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("d/file", "text", "d/\xff odd\n", "")
		s.link("d/link", "../nowhere")
		require.NoError(t, os.Link(s.at("d/file"), s.at("d/twin")))
		require.NoError(t, unix.Mkfifo(s.at("d/fifo"), 0o640)) // opening it would hang
		require.NoError(t, os.Chtimes(s.at("d/file"), time.Time{}, time.Unix(1e9, 123456789)))
		j := s.start()

		assert.Equal(t, "fifo file link twin \xff odd\n", j.list("d"))
		for _, name := range []string{"d", "d/file", "d/twin", "d/link", "d/fifo", "d/\xff odd\n"} {
			var st unix.Stat_t
			require.NoError(t, unix.Lstat(s.at(name), &st))
			e := j.stat(name)
			assert.Equal(t,
				[]any{st.Ino, st.Mode, st.Size, uint32(st.Nlink), st.Uid, st.Mtim.Sec, uint32(st.Mtim.Nsec), j.stat(".").Volume},
				[]any{e.Ino, e.Mode, e.Size, e.Nlink, e.UID, e.Mtime.Sec, e.Mtime.Nsec, e.Volume}, name)
		}
		assert.Equal(t, "../nowhere", j.stat("d/link").Target)
	})
}

func TestSameSizeRewriteWithItsMtimePutBackIsCaught(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("d/small", "old", "d/large", large)
		j := s.start()
		j.stat("d/large")
		for name, content := range map[string]string{"d/small": "new", "d/large": "x" + large[1:]} {
			was, err := os.Stat(s.at(name))
			require.NoError(t, err)
			s.write(name, content)
			require.NoError(t, os.Chtimes(s.at(name), time.Time{}, was.ModTime()))
			j.refuses(name, unix.ESTALE)
		}
	})
}

func TestChunksNeverMixVersionsOrComeShort(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("d/large", large)
		j := s.start()
		_, err := j.chunkOf("d/large", 0)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(s.at("d/large"), item.ChunkSize+5))
		for index := range uint32(3) {
			_, err = j.chunkOf("d/large", index)
			assertRefusal(t, unix.ESTALE, err)
		}
	})
}

func TestDeletedNameIsStaleAndNeverMissing(t *testing.T) {
	everywhere(t, func(_ *testing.T, s site) {
		s.write("listed/a", "a", "unlisted/a", "a", "listed/large", large, "gone/a", "a")
		j := s.start()
		j.stat("listed/large")
		j.list("gone")
		for _, name := range []string{"listed/a", "unlisted/a", "listed/large", "gone"} {
			s.remove(name)
		}
		for _, name := range []string{"listed/a", "unlisted/a", "listed/large", "gone/a"} {
			j.refuses(name, unix.ESTALE)
		}
		j.changeRoot()
		j.refuses("listed/large", unix.ESTALE)
	})
}

func TestFileReplacedByAnOlderOneIsCaught(t *testing.T) {
	everywhere(t, func(_ *testing.T, s site) {
		s.write("listed/a", "mine", "unlisted/a", "mine", "other/1", "evil", "other/2", "evil")
		j := s.start()
		j.list("listed")
		s.rename("other/1", "listed/a")
		s.rename("other/2", "unlisted/a")
		j.refuses("listed/a", unix.ESTALE)
		j.refuses("unlisted/a", unix.ESTALE)
	})
}

func TestDirectorySwappedByRenameIsCaught(t *testing.T) {
	everywhere(t, func(_ *testing.T, s site) {
		parents := []string{"listed", "unlisted", "entered"}
		for _, p := range parents {
			s.write(p+"/env/lib/a", "v1", p+"/next/lib/a", "v2")
		}
		j := s.start()
		j.list("listed")
		j.list("entered/env/lib")
		for _, p := range parents {
			s.rename(p+"/env", p+"/previous")
			s.rename(p+"/next", p+"/env")
		}
		j.changeRoot()
		for _, p := range parents {
			j.refuses(p+"/env/lib/a", unix.ESTALE)
		}
	})
}

func TestDirectoryMadeAgainIsNotTakenForTheOldOne(t *testing.T) {
	everywhere(t, func(_ *testing.T, s site) {
		s.write("p/d/a", "v1")
		j := s.start()
		j.list("p")
		s.remove("p/d")
		s.write("p/d/b", "v2") // ext4 uses the inode number again
		j.refuses("p/d/a", unix.ESTALE)
		j.refuses("p/d/b", unix.ESTALE)
	})
}

func TestFilesStayReadableAfterAnAncestorIsRenamed(t *testing.T) {
	everywhere(t, func(_ *testing.T, s site) {
		s.write("env/lib/a", "v1", "env/lib/sub/large", large, "next/lib/a", "v2")
		j := s.start()
		j.list("env")
		s.rename("env", "previous")
		s.rename("next", "env")
		if s.server != nil { // nothing shows whether a FUSE server follows a move
			j.refuses("env/lib/a", unix.ESTALE)
			return
		}
		j.gives("env/lib/a", "v1")
		j.gives("env/lib/sub/large", large)
	})
}

func TestOutputBesideAScriptLeavesOldFilesReadable(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("project/run/train.py", "code", "project/run/lib/a.py", "more")
		j := s.start()
		s.write("project/run/out.log", "output", "elsewhere", "")

		j.gives("project/run/train.py", "code")
		j.gives("project/run/lib/a.py", "more")
		j.refuses("project/run/lib/absent", unix.ENOENT)
		j.refuses("project/run/out.log", unix.ESTALE)
		j.refuses("project/run/absent", unix.ESTALE)
		_, err := j.names("project/run")
		assertRefusal(t, unix.ESTALE, err)
	})
}

func TestChangedDirectoryInAChangedOneNeedsAListingOrAPin(t *testing.T) {
	everywhere(t, func(_ *testing.T, s site) {
		s.write("listed/run/a", "a", "pinned/run/a", "a", "unknown/run/a", "a")
		j := s.start("pinned")
		j.list("listed")
		for _, p := range []string{"listed", "pinned", "unknown"} {
			j.stat(p)
			s.write(p+"/out", "", p+"/run/out", "")
		}
		j.gives("listed/run/a", "a")
		j.gives("pinned/run/a", "a")
		j.refuses("unknown/run/a", unix.ESTALE)
	})
}

func TestChangesBetweenPlanningAndTheFirstReadGiveOldAnswersOrErrors(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("run/script", "old", "run/removed", "", "run/kept", "kept", "run/v1/a", "v1", "run/v2/a", "v2", "run/env/a", "v1", "next/a", "v2")
		s.link("run/current", "v1")
		s.link("run/other", "v1")
		j := s.plan(Config{}, "run/current/a", "run/script", "run/removed", "run/env")
		s.write("run/script", "new", "run/out/log", "")
		s.remove("run/removed")
		for _, link := range []string{"run/current", "run/other"} {
			s.remove(link)
			s.link(link, "v2")
		}
		s.rename("run/env", "previous")
		s.rename("next", "run/env")

		assert.Equal(t, "current env kept other removed script v1 v2", j.list("run"))
		assert.Equal(t, "v1", j.stat("run/current").Target)
		j.gives("run/kept", "kept")
		j.refuses("run/out", unix.ENOENT)
		for _, name := range []string{"run/script", "run/removed", "run/other", "run/env/a"} {
			j.refuses(name, unix.ESTALE)
		}
	})
}

func TestPinsAreFetchedOnceForAllRoots(t *testing.T) {
	t.Parallel()
	s := onStandIn(t)
	s.write("d/a", "a")
	s.link("link", "d")
	j := s.start("link", "d/a")
	j.gives(j.stat("link").Target+"/a", "a")
	j.changeRoot()
	_, err := j.Listing(t.Context(), j.abs("d"), j.stat("d"))
	require.NoError(t, err)
	assert.Equal(t, 1, s.server.Counts().MostFetches)
}

func TestNameRemovedBetweenItsPinAndTheInstantIsStale(t *testing.T) {
	everywhere(t, func(_ *testing.T, s site) {
		s.write("d/a", "a")
		j := s.plan(Config{}, "d")
		s.remove("d/a")
		j.config.Instant = time.Now().Add(time.Millisecond)
		j.changeRoot()
		j.refuses("d/a", unix.ESTALE)
	})
}

func TestPinsOfAnotherMachinesFileSystemAreIgnored(t *testing.T) {
	s := onTmpfs(t)
	s.write("planner", "")
	j := s.plan(Config{})
	mountAt(t, s.top, "tmpfs", "")
	s.write("root", "")
	j.config.Instant = time.Now().Add(time.Millisecond)
	j.changeRoot()
	assert.Equal(t, "root", j.list("."))
}

func TestSingleMissesAreValidatedByTheirDirectory(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("d/a", "")
		j := s.start()
		assertRefusal(t, unix.ENOENT, j.alone("d/absent"))
		assertRefusal(t, unix.ENAMETOOLONG, j.alone("d/"+strings.Repeat("n", 300)))
		assertRefusal(t, unix.ENOTDIR, j.alone("d/a/b"))
		s.remove("d/a")
		assertRefusal(t, unix.ESTALE, j.alone("d/a"))
	})
}

func TestNewHardLinkIsReportedAsAChange(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("d/a", "a", "d/large", large)
		j := s.start()
		j.stat("d/large")
		require.NoError(t, os.Link(s.at("d/a"), s.at("twin")))
		require.NoError(t, os.Link(s.at("d/large"), s.at("large twin")))
		j.refuses("d/a", unix.ESTALE)
		_, err := j.read("d/a")
		assert.ErrorContains(t, err, "hard link")
		_, err = j.chunkOf("d/large", 0)
		assert.ErrorContains(t, err, "hard link")
	})
}

func TestAStaleRefusalNamesThePathAndItsRemedy(t *testing.T) {
	s := onDisk(t)
	s.write("d/large", large)
	j := s.start()
	j.stat("d/large")
	s.write("d/large", "")
	for index := range uint32(3) {
		_, err := j.chunkOf("d/large", index)
		assert.ErrorContains(t, err, s.at("d/large"))
		assert.ErrorContains(t, err, "start the job again")
	}
}

func TestRacingWriterGetsOldBytesOrStale(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		const files = 120
		old := func(i int) string { return strings.Repeat(fmt.Sprint(i, " "), 1+i*i) }
		name := func(i int) string { return fmt.Sprintf("d%d/f%d", i%7, i) }
		for i := range files {
			s.write(name(i), old(i))
		}
		j := s.start()
		j.list(".")
		var all sync.WaitGroup
		all.Go(func() {
			for i := 0; i < files; i += 4 {
				s.write(name(i), strings.Repeat("x", len(old(i))))
				s.rename(name(i+1), name(i+2))
			}
		})
		for i := range files {
			all.Go(func() {
				got, err := j.read(name(i))
				if err != nil && i%4 != 3 {
					assert.ErrorIs(t, err, unix.ESTALE)
				} else {
					assert.True(t, got == old(i), "%s: %v", name(i), err)
				}
			})
		}
		all.Wait()
	})
}

func TestClientsMemoryFromBeforeTheStartIsNotServed(t *testing.T) {
	t.Parallel()
	for _, listed := range []bool{true, false} {
		t.Run(fmt.Sprint("listed=", listed), func(t *testing.T) {
			t.Parallel()
			s := onStandIn(t)
			s.write("d/moved", "v1", "d/next", "v2", "d/rewritten", "v1", "d/grown", "v1", "d/shrunk", large, "d/filled", "")
			for _, name := range []string{"moved", "rewritten", "grown", "shrunk", "filled", "born"} {
				_, _ = os.ReadFile(s.top + "/d/" + name) // fills the client's caches
			}
			s.rename("d/moved", "d/previous")
			s.rename("d/next", "d/moved")
			s.write("d/rewritten", "v2", "d/grown", noise(9000), "d/shrunk", "v2", "d/filled", "v2", "d/born", "v2")
			j := s.start()
			if !listed {
				s.write("d/output", "")
			}
			var all sync.WaitGroup
			j.stat("d")
			for _, name := range []string{"moved", "rewritten", "shrunk", "filled", "born"} {
				all.Go(func() { j.gives("d/"+name, "v2") })
			}
			j.gives("d/grown", noise(9000))
			all.Wait()
		})
	}
}

func TestWhatThePlannerHasReadIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	s := onStandIn(t)
	s.write("env/lib/a.pth", "text", "env/lib/b.py", "code", "env/lib/large", large)
	s.link("env/lib64", "lib")
	p := NewPlanner(Config{})
	defer p.Close()
	assert.Len(t, p.List(s.top+"/env/lib64"), 3)
	for _, name := range []string{"a.pth", "a.pth", "b.py", "large"} {
		f, err := p.Open(s.top + "/env/lib64/" + name)
		require.NoError(t, err)
		require.NoError(t, f.Close())
	}
	j := &job{site: s}
	instant, pinned := p.Take([]string{s.top + "/env/lib"})
	j.useReader(Config{Instant: instant, Pinned: pinned})

	j.gives("env/lib/a.pth", "text")
	code, err := j.chunkOf("env/lib/b.py", 0)
	require.NoError(t, err)
	assert.Equal(t, "code", code)
	assert.Equal(t, "lib", j.stat("env/lib64").Target)
	assert.Equal(t, 1, s.server.Counts().MostFetches)
	assert.Zero(t, j.Spent(item.EntryOf(j.abs("env/lib/a.pth"))))
	assert.Equal(t, 1, j.Spent(item.ChunkOf(j.abs("env/lib/large"), 1)))
}
