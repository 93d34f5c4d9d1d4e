package versions

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
)

// draft returns a complete draft of an empty directory, whose instant is that second.
func draft(t *testing.T, file, group string, second int64) *Draft {
	d, err := NewDraft(file, group)
	require.NoError(t, err)
	t.Cleanup(d.Discard)
	w := pack.NewWriter(d.File, format.Compress)
	require.NoError(t, w.Finish("/env", time.Unix(second, 0), []format.Record{{Entry: item.Entry{Mode: syscall.S_IFDIR}}}))
	return d
}

// publish makes a new version of file, and returns its path.
func publish(t *testing.T, file string) string {
	require.NoError(t, draft(t, file, "", 1).Publish())
	target, err := os.Readlink(file)
	require.NoError(t, err)
	return filepath.Join(filepath.Dir(file), target)
}

func secondOf(t *testing.T, file string) int64 {
	info, err := image.Describe(file)
	require.NoError(t, err)
	return info.Instant.Unix()
}

func paths(obsolete []Obsolete) (paths []string) {
	for _, s := range obsolete {
		paths = append(paths, s.Path)
	}
	return paths
}

// nextStamp returns a time that is after every stamp so far, and not after any to come.
func nextStamp(t *testing.T) time.Time {
	start := time.Now()
	for {
		var now unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now))
		if stamp := time.Unix(now.Unix()); stamp.After(start) {
			return stamp
		}
		time.Sleep(time.Millisecond)
	}
}

// replacedBefore returns the versions that a prune would take to have been replaced before then.
func replacedBefore(t *testing.T, file string, then time.Time) (paths []string) {
	_, kept, err := Prune(file, 1<<62)
	require.NoError(t, err)
	for _, old := range kept {
		if old.Since.Before(then) {
			paths = append(paths, old.Path)
		}
	}
	return paths
}

func pointAt(t *testing.T, file, version string) {
	require.NoError(t, errors.Join(os.Symlink(filepath.Join(filepath.Base(Dir(file)), filepath.Base(version)), file+".new"), os.Rename(file+".new", file)))
}

func TestPublishingLeavesTheEarlierVersionUntouched(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	first := publish(t, file)
	var before, after syscall.Stat_t
	require.NoError(t, syscall.Stat(first, &before))
	assert.NotEqual(t, first, publish(t, file))
	require.NoError(t, syscall.Stat(first, &after))
	assert.Equal(t, before, after)
}

func TestASlowSaveDoesNotUndoALaterOne(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	slow, shared := draft(t, file, "", 1), draft(t, file, Everyone, 2)
	require.NoError(t, draft(t, file, "", 3).Publish())
	assert.ErrorIs(t, slow.Publish(), ErrSuperseded)
	assert.ErrorContains(t, shared.Publish(), "with its own --group")
	assert.EqualValues(t, 3, secondOf(t, file))

	slow.Discard()
	shared.Discard()
	left, err := besideReceipt(file)
	require.NoError(t, err)
	assert.Len(t, left, 1)
	require.NoError(t, draft(t, file, "", 2).Publish(), "this one is the later, though the other's clock was fast")
	assert.EqualValues(t, 2, secondOf(t, file))
}

func TestOfSavesThatEndTogetherTheLatestStays(t *testing.T) {
	for range 5 {
		file := t.TempDir() + "/env.snap"
		var drafts []*Draft
		for second := range int64(8) {
			drafts = append(drafts, draft(t, file, "", second))
		}
		var all sync.WaitGroup
		for _, d := range drafts {
			all.Go(func() {
				if err := d.Publish(); !errors.Is(err, ErrSuperseded) {
					assert.NoError(t, err)
				}
				d.Discard()
			})
		}
		all.Wait()
		assert.EqualValues(t, 7, secondOf(t, file))
		_, _, err := Prune(file, 0)
		require.NoError(t, err)
		left, err := besideReceipt(file)
		require.NoError(t, err)
		assert.Len(t, left, 1)
	}
}

func TestASaveThatWasKilledAtItsLastStepHoldsNobodyUp(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	first := publish(t, file)
	orphan := Dir(file) + "/20000101T000000.000000Z-AAAAAA.snap"
	content, err := os.ReadFile(first)
	require.NoError(t, errors.Join(err, os.WriteFile(orphan, content, 0o400), os.Symlink("x", pending.beside(orphan))))
	removed, _, err := Prune(file, 0)
	require.NoError(t, err)
	assert.Empty(t, removed, "it may only be slow")

	publish(t, file)
	assert.NoFileExists(t, pending.beside(orphan))
	removed, _, err = Prune(file, 0)
	require.NoError(t, err)
	assert.ElementsMatch(t, []string{first, orphan}, paths(removed))
}

func TestPruneRemovesOnlyWhatNobodyNeeds(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	renamed := publish(t, file)
	require.NoError(t, os.Rename(file, file+".last-month"))
	replaced, current := publish(t, file), publish(t, file)
	listing := draft(t, file, "", 1).Name()
	elsewhere, killed := Dir(file)+"/1.partial", Dir(file)+"/2.partial"
	users := []string{Dir(file) + "/notes.snap", Dir(file) + "/thesis.partial", Dir(file) + "/3.partial", Dir(file) + "/20000101T000000.000000Z-AAAAAA.snap"}
	require.NoError(t, errors.Join(os.WriteFile(elsewhere, nil, 0o600), os.WriteFile(killed, make([]byte, 9000), 0o600)))
	for _, name := range users {
		require.NoError(t, os.WriteFile(name, []byte("mine"), 0o600))
	}
	for _, name := range append(users, killed, listing) {
		require.NoError(t, os.Chtimes(name, time.Time{}, time.Now().Add(-2*abandonedAfter)))
	}

	removed, kept, err := Prune(file, 24*time.Hour)
	require.NoError(t, err)
	assert.Equal(t, []string{killed}, paths(removed))
	assert.Equal(t, []string{replaced}, paths(kept))

	removed, _, err = Prune(file, 0)
	require.NoError(t, err)
	assert.Equal(t, []string{replaced}, paths(removed))
	for _, name := range append(users, renamed, current, elsewhere, listing) {
		assert.FileExists(t, name)
	}
}

// A prune on another machine may not see the draft's lock.
func TestADraftThatIsNotWrittenStillLooksFresh(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	synctest.Test(t, func(t *testing.T) {
		d := draft(t, file, "", 1)
		time.Sleep(2 * abandonedAfter)
		synctest.Wait()
		info, err := d.Stat()
		require.NoError(t, err)
		assert.WithinDuration(t, time.Now(), info.ModTime(), abandonedAfter/10)
	})
}

func TestAVersionIsDatedByWhenItWasLastInUse(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	first, second, third := publish(t, file), publish(t, file), publish(t, file)
	then := nextStamp(t)
	fourth := publish(t, file)
	assert.Equal(t, []string{second, first}, replacedBefore(t, file, then))
	assert.Equal(t, []string{third, second, first}, replacedBefore(t, file, nextStamp(t)))

	// A rollback, and its undoing, leave no trace but the link's time.
	then = nextStamp(t)
	pointAt(t, file, first)
	pointAt(t, file, fourth)
	assert.Empty(t, replacedBefore(t, file, then))
	publish(t, file)
	assert.Empty(t, replacedBefore(t, file, then))
}

// Earlier releases wrote no notes, and left behind the version of a save that failed at its last step.
func TestPruneIsSafeOnTheVersionsOfEarlierReleases(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	content, err := os.ReadFile(publish(t, t.TempDir()+"/other"))
	require.NoError(t, errors.Join(err, os.Mkdir(Dir(file), 0o700), os.WriteFile(file, nil, 0o600)))
	used, failed, current := Dir(file)+"/20000101T000000.000000Z-AAAAAA.snap", Dir(file)+"/20010101T000000.000000Z-AAAAAA.snap", Dir(file)+"/20020101T000000.000000Z-AAAAAA.snap"
	for _, name := range []string{used, failed, current} {
		require.NoError(t, os.WriteFile(name, content, 0o600))
	}
	then := nextStamp(t)
	pointAt(t, file, current)
	assert.Empty(t, replacedBefore(t, file, then))
	removed, _, err := Prune(file, 0)
	require.NoError(t, err)
	assert.Equal(t, []string{failed, used}, paths(removed))
}

func permissions(t *testing.T, name string) os.FileMode {
	info, err := os.Stat(name)
	require.NoError(t, err)
	return info.Mode().Perm()
}

func TestADraftIsPrivateAndAVersionCannotBeWritten(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	leaked := Dir(file) + "/1.partial"
	require.NoError(t, errors.Join(os.Mkdir(Dir(file), 0o700), os.WriteFile(leaked, nil, 0o644)))
	d := draft(t, file, Everyone, 1)
	assert.EqualValues(t, 0o600, permissions(t, d.Name()))
	assert.EqualValues(t, 0o600, permissions(t, leaked), "as an earlier release left it")
	assert.EqualValues(t, 0o700, permissions(t, Dir(file)))
	require.NoError(t, d.Publish())
	assert.EqualValues(t, 0o444, permissions(t, file))
	assert.EqualValues(t, 0o711, permissions(t, Dir(file)))
}

func TestTheUsersOwnLinkMayPutVersionsElsewhere(t *testing.T) {
	file, disk := t.TempDir()+"/env.snap", t.TempDir()
	require.NoError(t, errors.Join(os.Chmod(disk, 0o700), os.Symlink(disk, Dir(file))))
	assert.FileExists(t, disk+"/"+filepath.Base(publish(t, file)))

	// But a colleague can give that name to any of the user's directories.
	require.NoError(t, os.WriteFile(disk+"/token", nil, 0o644))
	_, err := NewDraft(file, Everyone)
	assert.ErrorContains(t, err, `also holds "token"`)
	assert.EqualValues(t, 0o700, permissions(t, disk))
}

func TestVersionsAreNotKeptWhereOthersCouldReplaceThem(t *testing.T) {
	top, disk := t.TempDir(), t.TempDir()
	require.NoError(t, errors.Join(os.Chmod(top, 0o700), os.Chmod(disk, 0o775), os.Symlink(disk, Dir(top+"/env.snap"))))
	_, err := NewDraft(top+"/env.snap", "")
	assert.ErrorContains(t, err, "chmod go-w")
}

func TestTwoSnapshotsCannotShareADirectory(t *testing.T) {
	first, second, third, disk := t.TempDir()+"/env.snap", t.TempDir()+"/env.snap", t.TempDir()+"/env.snap", Dir(t.TempDir()+"/env.snap")
	require.NoError(t, errors.Join(os.Mkdir(disk, 0o700), os.Symlink(disk, Dir(first)), os.Symlink(disk, Dir(second))))
	publish(t, first)
	_, err := NewDraft(second, "")
	assert.ErrorContains(t, err, "also holds the versions of")
	_, _, err = Prune(second, 0)
	assert.ErrorContains(t, err, "also holds the versions of")

	require.NoError(t, errors.Join(os.Remove(Dir(first)), os.Rename(first, second)))
	assert.NoError(t, draft(t, second, Everyone, 2).Publish(), "the snapshot has moved")

	publish(t, third)
	require.NoError(t, os.Symlink(Dir(third), Dir(first)))
	_, err = NewDraft(first, "")
	assert.ErrorContains(t, err, "also holds the versions of")
}

func TestASaveDoesNotReopenVersionsThatTheUserHasClosed(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	require.NoError(t, errors.Join(draft(t, file, Everyone, 1).Publish(), os.Chmod(Dir(file), 0o700)))
	_, err := NewDraft(file, strconv.Itoa(os.Getgid()))
	assert.ErrorContains(t, err, "sharing the snapshot would open")
	publish(t, file)
	assert.EqualValues(t, 0o700, permissions(t, Dir(file)))
}

func TestASaveWithNoFlagDoesNotUndoSharingThatEndedMeanwhile(t *testing.T) {
	file := t.TempDir() + "/env.snap"
	sharing, nightly := draft(t, file, Everyone, 1), draft(t, file, "", 2)
	require.NoError(t, sharing.Publish())
	assert.ErrorContains(t, nightly.Publish(), "save again")
	assert.EqualValues(t, 0o444, permissions(t, file))
}

func TestAVersionIsInUseUntilItsLastLinkGoes(t *testing.T) {
	for _, seenBy := range []string{"save", "prune"} {
		file := t.TempDir() + "/env.snap"
		first := publish(t, file)
		if seenBy == "prune" {
			publish(t, file)
			require.NoError(t, os.Symlink(first, file+".stable"))
			replacedBefore(t, file, time.Now())
		} else {
			require.NoError(t, os.Symlink(first, file+".stable"))
			publish(t, file)
		}
		then := nextStamp(t)
		require.NoError(t, os.Remove(file+".stable"))
		assert.Empty(t, replacedBefore(t, file, then), seenBy)

		then = nextStamp(t)
		require.NoError(t, os.WriteFile(file+".log", nil, 0o600))
		assert.Equal(t, []string{first}, replacedBefore(t, file, then), "other files do not put its date off")
	}
}

func TestPruneKeepsWhatALinkLeadsToByWayOfAnother(t *testing.T) {
	top, releases := t.TempDir(), t.TempDir()
	file := top + "/env.snap"
	first, second, third := publish(t, file), publish(t, file), publish(t, file)
	publish(t, file)
	require.NoError(t, errors.Join(
		os.Symlink(first, releases+"/v1"), os.Symlink(releases+"/v1", top+"/paper.snap"),
		os.Symlink(second, releases+"/v2"), os.Remove(file), os.Symlink(releases+"/v2", file),
		os.Symlink("loop", top+"/loop"), os.Symlink("nowhere", top+"/dangling"), os.Symlink("paper.snap/x", top+"/below"),
	))
	removed, _, err := Prune(file, 0)
	require.NoError(t, err)
	assert.Equal(t, []string{third}, paths(removed))
}

func TestASaveOverALinkToABackupFollowsTheLastSave(t *testing.T) {
	top := t.TempDir()
	file := top + "/env.snap"
	publish(t, file)
	require.NoError(t, draft(t, file, Everyone, 2).Publish())
	saved, err := os.ReadFile(file)
	require.NoError(t, errors.Join(err, os.WriteFile(top+"/backup", saved, 0o400), os.Remove(file), os.Symlink("backup", file)))
	d := draft(t, file, "", 3)
	assert.NotNil(t, d.Previous)
	assert.Equal(t, ForEveryone, d.Readers.Mode)
	assert.NoError(t, d.Publish())
}

func TestALinkThatIsMovedBackStartsTheGraceAnew(t *testing.T) {
	t.Parallel()
	file := t.TempDir() + "/env.snap"
	first := publish(t, file)
	publish(t, file)
	time.Sleep(longestTurn + time.Second) // a change time cannot be set
	require.NoError(t, errors.Join(os.Rename(file, file+".orig"), os.Symlink(first, file)))
	inUse := nextStamp(t)
	require.NoError(t, os.Rename(file+".orig", file))
	assert.Empty(t, replacedBefore(t, file, inUse))
}

func TestAVersionThatAChainOfLinksHasJustLeftGetsItsGrace(t *testing.T) {
	top, current := t.TempDir(), t.TempDir()+"/current"
	file := top + "/env.snap"
	first, second := publish(t, file), publish(t, file)
	require.NoError(t, errors.Join(os.Symlink(first, current), os.Symlink(current, top+"/paper.snap")))
	require.Empty(t, replacedBefore(t, file, time.Now()))
	inUse := nextStamp(t)
	require.NoError(t, errors.Join(os.Remove(current), os.Symlink(second, current)))
	assert.Empty(t, replacedBefore(t, file, inUse))
}
