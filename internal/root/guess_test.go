package root

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// listing returns names as files, or as directories if they end in a slash.
func listing(names ...string) (l item.Listing) {
	for _, name := range slices.Sorted(slices.Values(names)) {
		n := item.Name{Name: name, Type: syscall.DT_REG}
		if dir, ok := strings.CutSuffix(name, "/"); ok {
			n = item.Name{Name: dir, Type: syscall.DT_DIR}
		}
		l = append(l, n)
	}
	return l
}

func numbered(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("%04d", i))
	}
	return names
}

func TestPythonPackagesThatAreUsedWholeMakeNoPattern(t *testing.T) {
	g := guesser{dirs: map[string]*usage{}}
	sources, compiled := listing("__pycache__/", "a.py", "b.py"), listing("a.cpython-312.pyc", "b.cpython-312.pyc")
	for _, pkg := range numbered(20) {
		for _, module := range []string{"a", "b"} {
			twin := "/" + pkg + "/__pycache__/" + module + ".cpython-312.pyc"
			require.Empty(t, g.used("/"+pkg+"/"+module+".py", sources))
			require.Empty(t, g.used(twin, compiled))
		}
	}
	require.False(t, g.wholesale())
}

func TestScatteredUseOfALargeDirectoryIsNotGuessedAt(t *testing.T) {
	g, names := guesser{dirs: map[string]*usage{}}, numbered(1000)
	for i := range 400 {
		require.Empty(t, g.used("/d/"+names[i*7%1000], listing(names...)))
	}
}

func TestAStreakIsContinuedByItsOwnLengthUpToAWindow(t *testing.T) {
	for length, lead := range map[int]int{10: 10, 300: guessWindow} {
		g, names := guesser{dirs: map[string]*usage{}}, numbered(1000)
		var guessed []string
		for _, name := range names[:length] {
			guessed = append(guessed, g.used("/d/"+name, listing(names...))...)
		}
		require.Len(t, guessed, length+lead-convincing)
		require.Equal(t, "/d/"+names[length+lead-1], guessed[len(guessed)-1])
	}
}

func TestAfterAFewWholeDirectoriesTheNextIsGuessedAtItsFirstFile(t *testing.T) {
	g, names := guesser{dirs: map[string]*usage{}}, listing("a", "b", "sub/")
	for _, dir := range numbered(convincing) {
		require.Empty(t, g.used("/"+dir+"/b", names))
		g.used("/"+dir+"/a", names)
	}
	require.Equal(t, []string{"/next/b", "/next/sub", "/next/a"}, g.used("/next/b", names))
}

func TestTheRestOfADirectoryNeedNotWaitForItsFirstFile(t *testing.T) {
	g, names := guesser{dirs: map[string]*usage{}}, listing("a", "b")
	for _, dir := range numbered(convincing) {
		require.Empty(t, g.wanted("/"+dir+"/b", names))
		g.used("/"+dir+"/b", names)
		g.used("/"+dir+"/a", names)
	}
	require.Equal(t, []string{"/next/a", "/next/b"}, g.wanted("/next/b", names))
	require.Empty(t, g.used("/next/b", names))
}

func TestNamesTakenInOrderAreAGlanceUntilOneIsRead(t *testing.T) {
	g, names := guesser{dirs: map[string]*usage{}}, numbered(100)
	g.read() // the program itself
	use := func(places ...int) manner {
		for _, i := range places {
			g.used("/d/"+names[i], listing(names...))
		}
		return g.manner
	}
	require.Equal(t, unknown, use(50, 0, 70, 20, 90, 1))
	require.Equal(t, glancing, use(2, 3, 4, 5))
	g.read()
	require.Equal(t, reading, use(6, 7, 8, 9, 10, 11))
}

func TestRanksRoamWhenTheyListFarMoreThanTheyUse(t *testing.T) {
	require.True(t, (&guesser{listings: 30, files: 3}).roaming())
	require.False(t, (&guesser{listings: 700, files: 4000}).roaming())
}
