package storage

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

func TestFileThatIsBeingTruncatedIsNotServedShort(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{0, 100} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			q := &quirks{}
			s := onQuirks(t, q)
			s.write("d/shard", noise(int(size)))
			j := s.start()
			j.list("d")
			// The new size shows at once, and the stamp only after storage has been asked several times.
			looks := 0
			q.hook(hooks{attributes: func(a *fuse.Attr) {
				if looks++; a.IsRegular() && looks <= 6 {
					a.Blocks = 4 << 30 / 512
				}
				if looks == 6 {
					assert.NoError(t, os.Truncate(s.at("d/shard"), size))
					assert.NoError(t, os.Chtimes(s.at("d/shard"), time.Now(), time.Now()))
				}
			}})
			j.refuses("d/shard", unix.ESTALE)
		})
	}
}

func TestFileWithRoomSetAsideIsServed(t *testing.T) {
	t.Parallel()
	s := onTmpfs(t)
	s.write("log", "")
	f, err := os.OpenFile(s.at("log"), os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 1<<20))
	require.NoError(t, f.Close())
	s.start().gives("log", "")
}

// duringOutage has storage show another directory in place of d: an empty one, until it has been asked for its attributes.
func duringOutage(t *testing.T) *job {
	q := &quirks{directorySize: hugeDirectory + 1, cacheLife: time.Hour}
	s := onQuirks(t, q)
	s.write("d/a", "a")
	j := s.start()
	ino := j.stat("d").Ino
	away := true
	q.hook(hooks{
		hides: func(string) bool { return away },
		attributes: func(a *fuse.Attr) {
			if away && a.Ino == ino {
				a.Ino, away = a.Ino+1<<40, false
			}
		},
	})
	return j
}

func TestMissOrListingFromAnOutageDiesWithItsValidation(t *testing.T) {
	t.Parallel()
	j := duringOutage(t)
	err := j.alone("d/a")
	assertPassing(t, err)
	assert.ErrorIs(t, err, ErrUnvalidated)
	j.gives("d/a", "a")

	j = duringOutage(t)
	_, err = j.names("d")
	assertPassing(t, err)
	assert.ErrorIs(t, err, ErrUnvalidated)
	assert.Equal(t, "a", j.list("d"))
}

func TestListingIsNotTakenFromTheClientsCache(t *testing.T) {
	t.Parallel()
	q := &quirks{cachesListings: true}
	q.hook(hooks{attributes: func(a *fuse.Attr) { a.Mtime, a.Mtimensec, a.Ctime, a.Ctimensec, a.Size = 15e8, 1, 15e8, 1, 0 }})
	s := onQuirks(t, q)
	s.write("top/d/first", "")
	_, err := os.ReadDir(s.top + "/top/d")
	require.NoError(t, err)
	s.write("top/d/second", "") // in the same tick
	assert.Equal(t, "first second", s.start().list("top/d"))
}

func TestDirectoryThatIsClosedOrAlteredAfterTheStartIsStale(t *testing.T) {
	s := onDisk(t)
	s.write("d/closed/a", "", "d/unlisted/a", "", "d/opened/a", "", "d/output/a", "a")
	becomeNobody(s)
	j := s.start()
	j.list("d")
	require.NoError(t, unix.Setresuid(0, 0, 0))
	s.chmod("d/closed", 0o700)
	s.chmod("d/unlisted", 0o711)
	s.chmod("d/opened", 0o777)
	s.write("d/closed/notes", "", "d/unlisted/notes", "", "d/output/notes", "")
	becomeNobody(s)
	j.refuses("d/closed", unix.ESTALE)
	j.refuses("d/opened", unix.ESTALE)
	j.gives("d/unlisted/a", "")
	assert.EqualValues(t, unix.R_OK|unix.X_OK, j.stat("d/unlisted").Granted, "so that the kernel asks for its listing")
	_, err := j.names("d/unlisted")
	assertRefusal(t, unix.ESTALE, err)
	j.gives("d/output/a", "a")
}

func TestDirectoryThatIsSwappedUnderItsDescriptorGivesNoNewFile(t *testing.T) {
	t.Parallel()
	s := onQuirks(t, &quirks{directorySize: hugeDirectory + 1}) // whose server goes by paths
	s.write("train/a", "v1", "train/b", "v1", "next/a", "v2", "next/b", "v2")
	j := s.start()
	j.gives("train/a", "v1")
	s.rename("train", "old")
	s.rename("next", "train")
	j.refuses("train/b", unix.ESTALE)
}

func TestDirectoryThatTakesAFilesNameAndNumberIsStale(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("d/name", "old")
		j := s.start()
		names, err := j.names("d")
		require.NoError(t, err)
		s.remove("d/name")
		s.write("d/name/a", "")
		var st unix.Stat_t
		require.NoError(t, unix.Stat(s.at("d/name"), &st))
		names[0].Ino = st.Ino // as if it had been given the freed one
		j.refuses("d/name", unix.ESTALE)
	})
}

func TestSubvolumeWithOldStampsNeedsAnUnchangedParent(t *testing.T) {
	t.Parallel()
	s := onDisk(t)
	s.write("d/before/a", "a", "d/after/a", "a")
	j := s.start()
	j.list("d")
	d := j.handles.get(j.abs("d"), true)
	defer d.release()
	d.seen.device++ // so that its directories show another, as subvolumes do
	j.gives("d/before/a", "a")
	s.write("d/change", "")
	j.refuses("d/after", unix.ESTALE)
}

func TestDirectoryThatListingsHideIsServed(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	q.hook(hooks{hides: func(name string) bool { return name == "" }})
	s := onQuirks(t, q)
	s.write(".snapshot/daily/a", "a")
	j := s.start(".snapshot/daily")
	assert.Empty(t, j.list("."))
	assert.True(t, j.stat(".snapshot").IsDir())
	assert.Contains(t, j.pinned.pins, j.abs(".snapshot"))
	j.refuses(".zfs", unix.ENOENT)
}

func TestFileOfUnknownSizeIsNotServedEmpty(t *testing.T) {
	t.Parallel()
	q := &quirks{lazySize: new(uint64)}
	q.hook(hooks{attributes: func(a *fuse.Attr) { a.Size = 0 }})
	s := onQuirks(t, q)
	s.write("table", "content", "empty", "")
	j := s.start()
	j.refuses("table", unix.EIO)
	j.gives("empty", "")
}

func TestShortReadsAreContinued(t *testing.T) {
	t.Parallel()
	q := &quirks{longestRead: 3000}
	s, small := onQuirks(t, q), noise(100_000)
	s.write("small", small, "large", large)
	j := s.start()
	j.gives("small", small)
	j.gives("large", large)
	assert.EqualValues(t, len(small)+len(large), q.bytesRead.Load())
}

func TestNameThatIsListedButMissingIsAskedForThreeTimes(t *testing.T) {
	t.Parallel()
	if !forcesLookups {
		t.Skip("needs Linux 5.11")
	}
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("d/orphan", "")
	j := s.start()
	j.list("d")
	lookups := make(chan string, 1000)
	q.hook(hooks{hides: func(name string) bool { lookups <- name; return true }})
	j.patience = time.Second
	j.refuses("d/orphan", unix.EIO)
	assert.Len(t, lookups, 3)
}

func TestAutomountersWordValidatesNoMissOfWhatCouldBeAMount(t *testing.T) {
	t.Parallel()
	s := onTmpfs(t)
	j := s.start()
	// Any other test's mount would have the table read again, with the true type.
	silent, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer silent.Close()
	require.NoError(t, unix.Dup3(int(silent.Fd()), j.mounts.fd, unix.O_CLOEXEC))
	auto := j.handles.get(j.top, true)
	defer auto.release()
	auto.mount.fsType = "autofs"
	assertPassing(t, j.alone("project"))
	assertPassing(t, j.alone("share"))
	for _, probe := range []string{"pyvenv.cfg", "lib", ".git"} {
		assertRefusal(t, unix.ENOENT, j.alone(probe))
	}
}

func TestNamesThatComeBetweenTheirPinAndTheInstantAreServed(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("d/first", "1", "d/gone", "", "d/list.pth", "old")
		s.link("d/link", "first")
		p := NewPlanner(Config{})
		defer p.Close()
		assert.Len(t, p.List(s.top+"/d"), 4)
		for _, name := range []string{"list.pth", "link"} {
			f, err := p.Open(s.top + "/d/" + name)
			require.NoError(t, err)
			require.NoError(t, f.Close())
		}
		s.write("d/second", "2", "d/list.pth", "new")
		s.remove("d/gone")
		s.remove("d/link")
		s.link("d/link", "second")

		j := &job{site: s}
		instant, pinned := p.Take([]string{s.top + "/d"})
		j.useReader(Config{Instant: instant, Pinned: pinned})
		s.write("d/output", "")
		assert.Equal(t, "first link list.pth second", j.list("d"))
		j.gives("d/second", "2")
		j.gives("d/list.pth", "new")
		assert.Equal(t, "second", j.stat("d/link").Target)
	})
}

func TestPinThatChangesOnBothSidesOfTheInstantRulesOutNoNameOfEither(t *testing.T) {
	t.Parallel()
	s := onDisk(t)
	s.write("d/kept", "", "d/removed", "")
	p := NewPlanner(Config{})
	defer p.Close()
	p.List(s.at("d"))
	s.write("d/before", "b")
	config := Config{Instant: time.Now().Add(fineTick)}
	require.NoError(t, AwaitClock(t.Context(), config.Instant))
	s.write("d/after", "")
	s.remove("d/removed")

	j := &job{site: s}
	config.Pinned = pinned{pins: review(p.found, p.reader.config.Instant, config, newTally())}.encode()
	j.useReader(config)
	j.gives("d/before", "b")
	j.gives("d/kept", "")
	j.refuses("d/removed", unix.ESTALE)
	j.refuses("d/after", unix.ESTALE)
	j.refuses("d/never", unix.ENOENT)
}

func TestClockIsReadBehindALinkAndOnSlowStorage(t *testing.T) {
	t.Parallel()
	for name, q := range map[string]*quirks{"link": {lag: 30}, "slow": {lag: 30, slowMkdir: 2100 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home, scratch := onQuirks(t, &quirks{}), onQuirks(t, q)
			scratch.write("d/kept", "old", "d/rewritten", "old")
			home.link("data", scratch.top+"/d")
			j := home.start(map[string]string{"link": "data", "slow": scratch.top + "/d"}[name])
			scratch.write("d/rewritten", "new")
			j.gives(scratch.top+"/d/kept", "old")
			j.refuses(scratch.top+"/d/rewritten", unix.ESTALE)
		})
	}
}

func TestClockThatDoesNotAnswerIsNotTakenToAgree(t *testing.T) {
	table := mountTable{"/": {point: "/", class: local}, "/scratch": {point: "/scratch", fsType: "nfs"}}
	assert.Equal(t, map[string]time.Duration{"/scratch": unreadLag}, readClocks(table, nil, []string{"/scratch/me"}, 0).lags)
}

func TestStorageWithTheWriteBackCacheIsRefused(t *testing.T) {
	t.Parallel()
	for _, q := range []*quirks{{writeBack: true}, {writeBack: true, lazySize: new(uint64)}, {name: "sshfs"}} {
		s := onQuirks(t, q)
		s.write("a", "a")
		p := NewPlanner(Config{})
		j := &job{site: s}
		instant, pinned := p.Take([]string{s.top})
		mounts, probed := p.FlawedMounts()
		p.Close()
		assert.Equal(t, q.writeBack, probed)
		assert.ErrorContains(t, mounts.CheckServed(s.top, false), "could serve outdated files")
		j.useReader(Config{Instant: instant, Pinned: pinned})
		j.refuses("a", unix.EIO)
		left, err := os.ReadDir(s.disk)
		require.NoError(t, err)
		assert.Len(t, left, 1)
	}
}

func TestRootThatNeverHadAMountGivesNoAnswerAboutIt(t *testing.T) {
	t.Parallel()
	needRoot(t)
	for name, below := range map[string]func(testing.TB) site{"its own disk": onDisk, "other storage": func(t testing.TB) site { return onQuirks(t, &quirks{}) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outer, volume := below(t), onDisk(t)
			volume.write("d/a", "a")
			require.NoError(t, os.Mkdir(outer.at("data"), 0o755))
			s := site{TB: t, disk: volume.disk, top: outer.top + "/data"}
			new(quirks).mount(t, s.disk, s.top)
			j := s.plan(Config{ManyMachines: true})
			require.NoError(t, unix.Unmount(s.top, unix.MNT_DETACH))

			j.changeRoot()
			j.impatient()
			_, listErr := j.names(".")
			_, readErr := j.read("d/a")
			assertPassing(t, listErr)
			assertPassing(t, readErr)
			assert.Equal(t, []string{s.top}, j.MountPoints([]string{j.abs("d/a")}))
			assert.Error(t, j.CheckMount(s.top))
			assert.True(t, j.Lacks(j.abs("d/a")))

			new(quirks).mount(t, s.disk, s.top)
			j.patience = defaultPatience
			j.gives("d/a", "a")
		})
	}
}

func TestMountThatIsMadeDuringTheJobIsNotServed(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		needRoot(t)
		other := onDisk(t)
		other.write("a", "new")
		s.write("d/set/a", "old")
		j := s.start()
		new(quirks).mount(t, other.disk, s.top+"/d/set")
		j.impatient()
		_, err := j.read("d/set/a")
		assertPassing(t, err)
		if s.server != nil { // the job's description says what shared storage holds
			fence := NewFence(nil, j.config.Pinned)
			assert.Contains(t, fence.inside, s.top+"/d/set")
			assert.NotContains(t, fence.Outside, s.top+"/d/set")
			j.changeRoot()
			j.impatient()
			_, err = j.read("d/set/a")
			assertPassing(t, err)
		}
		require.NoError(t, unix.Unmount(s.top+"/d/set", unix.MNT_DETACH))
		j.patience = defaultPatience
		j.gives("d/set/a", "old")
	})
}

func TestFileThatIsNoLongerReadIsClosed(t *testing.T) {
	t.Parallel()
	s := onDisk(t)
	s.write("large", large)
	j := s.start()
	j.gives("large", large)
	f, err := os.Open(s.at("large"))
	require.NoError(t, err)
	defer f.Close()
	assert.Eventually(t, func() bool { // a write lease is had only by a file's one opener
		_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, f.Close())
	j.gives("large", large)
}

func TestFileOfAnImageIsKnownUnderANewNumber(t *testing.T) {
	t.Parallel()
	q := &quirks{name: "squashfuse", madeUpInodes: true, cacheLife: time.Nanosecond}
	s := onQuirks(t, q)
	s.write("d/large", large)
	j := s.start()
	j.stat("d/large")
	q.hook(hooks{attributes: func(a *fuse.Attr) { a.Ino += 1 << 41 }})
	j.changeRoot()
	j.gives("d/large", large)
}

func TestAnyNameThatTheLaunchFindsIsServedThoughListingsHideIt(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	q.hook(hooks{hides: func(name string) bool { return !assert.NotEqual(t, "output", name) || name == "" }})
	s := onQuirks(t, q)
	s.write("@backup/a", "a")
	p, j := NewPlanner(Config{}), &job{site: s}
	defer p.Close()
	p.Exist(j.abs("@backup/a"))
	instant, pinned := p.Take([]string{j.abs("@backup/a"), j.abs("output")})
	j.useReader(Config{Instant: instant, Pinned: pinned})
	assert.Empty(t, j.list("."))
	j.gives("@backup/a", "a")
	j.refuses("absent", unix.ENOENT)
}

func TestThePlannersLookupOfAListedButMissingNameIsTheFirstOfTwo(t *testing.T) {
	t.Parallel()
	if !forcesLookups {
		t.Skip("needs Linux 5.11")
	}
	q, lookups := &quirks{mountOptions: []string{"ro"}}, make(chan string, 1000)
	s := onQuirks(t, q)
	s.write("d/orphan/a", "")
	q.hook(hooks{hides: func(name string) bool {
		if name == "orphan" {
			lookups <- name
		}
		return name == "orphan"
	}})
	j := s.start("d/orphan")
	j.list("d")
	j.patience = time.Second
	j.refuses("d/orphan", unix.EIO)
	assert.Len(t, lookups, 2)
}

func TestSmallFileThatIsBeingTruncatedGetsMoreThanTwoLooks(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("d/script", "")
	j := s.start()
	j.list("d")
	looks := 0
	q.hook(hooks{attributes: func(a *fuse.Attr) {
		if looks++; looks <= 2 {
			a.Blocks = 8
		} else {
			a.Ctime += 60
		}
	}})
	j.refuses("d/script", unix.ESTALE)
}

func TestFileWithGigabytesSetAsideIsServed(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	q.hook(hooks{attributes: func(a *fuse.Attr) { a.Blocks = 6 << 30 / 512 }})
	s := onQuirks(t, q)
	s.write("log", "text")
	s.start().gives("log", "text")
}

func TestNoWaitForTheBudgetLiesBetweenAMissAndItsValidation(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("d/a", "")
	j := s.start()
	j.stat("d")
	j.budget = rate.NewLimiter(rate.Every(time.Hour), 2)
	q.hook(hooks{hides: func(string) bool { j.budget.Allow(); return false }}) // another call takes what is left
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)               // so any wait fails at once
	defer cancel()
	a, err := j.Entry(ctx, EntryRequest{Path: j.abs("d/absent"), Parent: j.stat("d")}, nil)
	require.NoError(t, err)
	assert.Equal(t, unix.ENOENT, a.Errno)
}

func TestSwapOnStorageThatNumbersDirectoriesByPathGivesNoNewFile(t *testing.T) {
	t.Parallel()
	q := &quirks{directorySize: hugeDirectory + 1}
	s := onQuirks(t, q)
	s.write("set/train/a", "v1", "set/train/b", "v1", "next/train/a", "v2", "next/train/b", "v2")
	var other unix.Stat_t
	require.NoError(t, unix.Stat(s.at("next/train"), &other))
	j := s.start()
	j.gives("set/train/a", "v1")
	train := j.stat("set/train")
	q.hook(hooks{attributes: func(a *fuse.Attr) {
		if a.Ino == other.Ino {
			a.Ino, a.Ctime, a.Ctimensec = train.Ino, a.Ctime-60, train.Ctime.Nsec^1
		}
	}})
	s.rename("set", "old")
	s.rename("next", "set")
	j.refuses("set/train/b", unix.ESTALE)
}

func TestANameStaysMissingThoughItsTwinIsReplaced(t *testing.T) {
	everywhere(t, func(t *testing.T, s site) {
		s.write("Makefile", "old")
		j := s.start()
		s.write("edited", "new")
		s.rename("edited", "Makefile")
		a, err := j.Entry(t.Context(), EntryRequest{Path: j.abs("makefile"), Parent: j.stat("."), Unlisted: true, Twin: "Makefile"}, nil)
		require.NoError(t, err)
		assertRefusal(t, unix.ENOENT, a.Err())
	})
}

func TestDirectoryThatGivesWayToASymlinkIsStale(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("in/a", "a", "in/b", "b")
	j := s.start()
	j.gives("in/a", "a")
	s.rename("in", "moved")
	s.link("in", "moved")
	dir := j.handles.get(j.abs("in"), true)
	defer dir.release()
	q.hook(hooks{attributes: func(a *fuse.Attr) {
		if a.Ino == dir.seen.Ino {
			a.Mode = unix.S_IFLNK | 0o777
		}
	}})
	_, _ = statx(dir.fd, dir.mount, unix.AT_STATX_FORCE_SYNC) // by which the kernel learns of the new type
	j.refuses("in/b", unix.ESTALE)
}
