package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/owned"
)

func TestTheClockIsReadInTreecachesOwnDirectoryIfThatStorageHasOne(t *testing.T) {
	for _, layout := range []string{"plain", "linked out", "linked out and back"} {
		elsewhere := layout != "plain"
		top, longAgo := t.TempDir(), time.Unix(1e9, 0)
		table := mountTable{"/": {point: "/", class: local}, top: {point: top, fsType: "nfs"}}
		own := filepath.Join(top, "home", owned.SecretsDir)
		require.NoError(t, os.MkdirAll(filepath.Dir(own), 0o700))
		switch layout {
		case "linked out":
			require.NoError(t, os.Symlink(t.TempDir(), own))
		case "linked out and back":
			// The way through other storage, which may be stalled, is not taken even to find that it leads back.
			other := t.TempDir()
			require.NoError(t, os.Mkdir(top+"/home/state", 0o700))
			require.NoError(t, os.Symlink(top+"/home/state", other+"/back"))
			require.NoError(t, os.Symlink(other+"/back", own))
		default:
			require.NoError(t, os.Mkdir(own, 0o700))
		}
		t.Setenv("HOME", filepath.Join(top, "home"))
		wasProbed := func(dir string) bool {
			info, err := os.Stat(dir)
			require.NoError(t, err)
			return !info.ModTime().Equal(longAgo)
		}
		require.NoError(t, os.Chtimes(top, longAgo, longAgo))
		require.NoError(t, os.Chtimes(own, longAgo, longAgo))
		readClocks(table, []string{top + "/data"}, nil, time.Minute)
		assert.Equal(t, elsewhere, wasProbed(top))
		assert.Equal(t, !elsewhere, wasProbed(own))
	}
}

func TestAClockThatCannotBeReadIsBelievedOnlyAsFarAsItsStampsGo(t *testing.T) {
	top, now := t.TempDir(), time.Unix(2e9, 0)
	ago := func(d time.Duration) item.Timestamp { return item.TimestampOf(now.Add(-d)) }
	for _, readOnly := range []bool{false, true} {
		table := mountTable{"/": {point: "/", class: local}, top: {point: top, fsType: "nfs", readOnly: readOnly}}
		found := pinned{unseenClock: readClocks(table, []string{top}, nil, time.Minute).unseen}
		r := &Reader{config: Config{Instant: now}, pinned: decodePinned(found.encode())}
		for newest, want := range map[item.Timestamp]item.Timestamp{ago(time.Hour): ago(time.Hour - 1), ago(48 * time.Hour): ago(unreadLag), ago(-time.Hour): ago(0)} {
			if !readOnly {
				want = ago(0)
			}
			assert.Equal(t, want, r.ProvedClock(newest))
		}
	}
}
