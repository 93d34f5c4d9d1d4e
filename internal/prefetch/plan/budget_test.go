package plan

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/trace"
)

func TestASweepListsDirectoriesInProportionToTheFilesUsed(t *testing.T) {
	inWorld(t, func(w *world) {
		used := w.files("/project", 1, 100)
		for i := range 10 {
			used = append(used, w.files(fmt.Sprint("/project/cases/", i), 5, 100)...)
		}
		for i := range 600 {
			w.put(fmt.Sprint("/project/runs/", i), item.Entry{Mode: syscall.S_IFDIR})
		}
		w.start(job.Spec{})
		w.read(used...)
		assert.Less(t, w.fetched(item.KindListing, "/project/runs"), (liveLead+1)*len(used))
	})
}

func TestRanksThatUseOneFileOfEachDirectoryDoNotRoam(t *testing.T) {
	inWorld(t, func(w *world) {
		var samples []string
		for i := range 200 {
			samples = append(samples, w.files(fmt.Sprintf("/data/%02d/sample%03d/x", i/10, i), 1, 100)...)
		}
		w.start(job.Spec{})
		for i := range 30 {
			w.read(samples[(30-i)*6])
		}
		assert.Less(t, w.fetched(item.KindListing, "/data"), 100) // 80 are on the way
	})
}

func TestGuessesGoByNoMoreHugeListingsThanStayDecoded(t *testing.T) {
	inWorld(t, func(w *world) {
		images, labels := w.files("/images", 600, 100), w.files("/labels", 600, 100)
		w.put("/images", item.Entry{Mode: syscall.S_IFDIR, ByName: true})
		w.put("/labels", item.Entry{Mode: syscall.S_IFDIR, ByName: true})
		w.start(job.Spec{})
		w.plan.top.habits.hugeNames = mostHugeNames - 1000
		assert.Less(t, w.read(images...), 200)
		assert.Equal(t, len(labels), w.read(labels...))
	})
}

func TestAPanicInAGuessFailsNoRead(t *testing.T) {
	inWorld(t, func(w *world) {
		var files []string
		for i := range 2 * manyDirs {
			files = append(files, w.files(fmt.Sprint("/d/", i), 1, 100)...)
		}
		w.start(job.Spec{})
		w.plan.Ask = func(item.Key) { panic("a mistake") }
		for i := range files { // which earns steps that ask too
			w.stat(fmt.Sprint("/d/", i, "/absent"))
		}
		for _, file := range files {
			assert.NotNil(t, w.stat(file))
		}
	})
}

func TestRanksThatOutrunTheirTraceEarnNoGuesses(t *testing.T) {
	inWorld(t, func(w *world) {
		var used []string
		var order []item.Key
		dirs := w.tree(20)
		for _, place := range []int{7, 3} {
			for _, files := range dirs {
				used, order = append(used, files[place], files[place-2]), append(order, item.EntryOf(files[place]), item.EntryOf(files[place-2]))
			}
		}
		w.start(job.Spec{Software: []string{"/sw"}})
		validated := make(chan struct{})
		defer close(validated)
		w.plan.Validate = func(context.Context, int, int) { <-validated }
		w.plan.Replay(trace.OfOrder(order))
		synctest.Wait()
		w.read(used...)
		assert.Zero(t, w.fetched(item.KindEntry, "/sw"))
	})
}

func TestRanksThatOutrunTheirImportsEarnNoGuesses(t *testing.T) {
	inWorld(t, func(w *world) {
		dirs := w.tree(20)
		w.start(job.Spec{Software: []string{"/sw"}})
		for _, place := range []int{7, 3} {
			for _, files := range dirs {
				for _, name := range []string{files[place], files[place-2]} {
					w.read(name)
					w.plan.foresee(w.stat(name).(*file))
				}
			}
		}
		assert.Zero(t, w.fetched(item.KindEntry, "/sw"))
	})
}
