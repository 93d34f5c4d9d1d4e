package item

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func randomAnswer(size int) Answer {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(body)
	return Answer{Meta: []byte("meta"), Body: body}
}

func TestSealedAnswerOpensAsItWas(t *testing.T) {
	id := testSalt.ID(ChunkOf("/a", 3))
	for _, size := range []int{0, 1, BlockSize, BlockSize + 1, ChunkSize} {
		want := randomAnswer(size)
		got, err := testSalt.Open(id, testSalt.Seal(nil, id, want))
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func TestAnyChangeToASealedItemIsCaught(t *testing.T) {
	id := testSalt.ID(ChunkOf("/a", 3))
	sealed := testSalt.Seal(nil, id, randomAnswer(BlockSize+100))
	for at := 0; at < len(sealed); at += 1 + at/64 {
		sealed[at] ^= 1
		_, err := testSalt.Open(id, sealed)
		require.ErrorIs(t, err, ErrDamaged, "byte %d flipped", at)
		sealed[at] ^= 1
		_, err = testSalt.Open(id, sealed[:at])
		require.ErrorIs(t, err, ErrDamaged, "cut at %d", at)
	}
}

func TestAnItemPassesForNoOtherItemOrJob(t *testing.T) {
	id := testSalt.ID(ChunkOf("/a", 3))
	sealed := testSalt.Seal(nil, id, randomAnswer(10))
	_, err := Salt{8}.Open(id, sealed)
	require.ErrorIs(t, err, ErrDamaged)
	_, err = testSalt.Open(testSalt.ID(ChunkOf("/a", 4)), sealed)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestEntrySurvivesEncoding(t *testing.T) {
	want := Entry{
		Volume: 1 << 63, Ino: 2, Size: 3, Blocks: 4, Mode: syscall.S_IFLNK | 0o777, Nlink: 5, UID: 6, GID: 7, Rdev: 8,
		Mtime: Timestamp{-9, 10}, Ctime: Timestamp{1 << 40, 999_999_999}, Target: "/\xff", Shared: true, ByName: true,
	}
	got, err := Answer{Meta: want.Append(nil)}.Entry()
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestLongListingSpansPages(t *testing.T) {
	var want Listing
	for i := range 30_000 {
		want = append(want, Name{fmt.Sprintf("%06d%s", i, strings.Repeat("x", 80)), uint64(i), syscall.DT_REG})
	}
	pages := want.Pages(true)
	require.Len(t, pages, 3)
	got, err := ReadListing("/d", func(k Key) (Answer, error) {
		require.LessOrEqual(t, len(pages[k.Index].Body), ChunkSize)
		return pages[k.Index], nil
	})
	require.NoError(t, err)
	require.Equal(t, want, got)
}

// Each sample is the lines about one tree from a file that the commit in its name recorded.
func TestOrderFilesOfEarlierReleasesAreReadWhole(t *testing.T) {
	for _, commit := range []string{"edae2e4", "57faf446"} {
		text, err := os.ReadFile("testdata/" + commit + ".order")
		require.NoError(t, err)
		keys, err := ParseOrder(text)
		require.NoError(t, err)
		require.Len(t, keys, strings.Count(string(text), "\n"))
		require.Subset(t, keys, []Key{EntryOf("/tmp/sample/a b\n\xff"), ListingOf("/tmp/sample/lib", 0), ChunkOf("/tmp/sample/sparse", 16)})
	}
}

func TestOrderFileKeepsOddNamesAndForgivesEditors(t *testing.T) {
	want := []Key{EntryOf("/a b/\"\n\xff"), ListingOf("/", 0), ChunkOf("/a", 12)}
	for _, end := range []string{"\n", "\r\n", "\r"} {
		for _, heading := range []string{"", "\ufeff# a comment\n\n"} {
			got, err := ParseOrder([]byte(strings.ReplaceAll(heading+string(FormatOrder(want)), "\n", " "+end)))
			require.NoError(t, err)
			require.Equal(t, want, got, "lines end in %q", end)
		}
	}

	for _, bad := range []string{`entry /a`, `entry "a"`, `chunk "/a"`, `entry "/a" 1`, `file "/a" 1`} {
		_, err := ParseOrder([]byte("\n" + bad))
		require.ErrorContains(t, err, "line 2", bad)
	}
}
