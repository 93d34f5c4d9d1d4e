package storage

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestFileWhoseWriterStallsInItsTruncationIsNotServedEmpty(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	names := []string{"d/first", "d/second"} // a refused file does not make its blocks usual
	for _, name := range names {
		s.write(name, "")
	}
	j := s.start()
	j.list("d")
	for _, name := range names {
		firstLook := sync.OnceValue(time.Now)
		q.hook(hooks{attributes: func(a *fuse.Attr) {
			switch {
			case !a.IsRegular():
			case time.Since(firstLook()) < time.Second:
				a.Blocks = 80
			default:
				a.Ctime += 3600
			}
		}})
		j.refuses(name, unix.ESTALE)
	}
}

func TestStorageThatGivesEmptyFilesBlocksIsWaitedForOnlyOnce(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("d/first", "")
	s.write("d/second", "")
	j := s.start()
	j.list("d")
	looksAt := func(name string) int64 {
		var looks atomic.Int64
		q.hook(hooks{attributes: func(a *fuse.Attr) {
			if a.IsRegular() {
				a.Blocks = 8
				looks.Add(1)
			}
		}})
		j.gives(name, "")
		return looks.Load()
	}
	looksAt("d/first")
	// Any empty file gets two, and five more fit into the short rest. The long one has ten.
	assert.LessOrEqual(t, looksAt("d/second"), int64(7))
}
