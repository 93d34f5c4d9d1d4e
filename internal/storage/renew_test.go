package storage

import (
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/sys/fstype"
)

func TestAStatThatASoftClientMayHaveAnsweredItselfValidatesNothing(t *testing.T) {
	t.Parallel()
	assert.Zero(t, fstype.ClientOf(fstype.Mount{Type: "nfs", Options: "rw,hard,timeo=1"}).GivesUp)
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("a", "a")
	j := s.start()
	j.impatient()
	j.mounts.table[j.top].GivesUp = fstype.ClientOf(fstype.Mount{Type: "nfs", Options: "rw,softerr,softreval,timeo=1,retrans=1"}).GivesUp
	q.hook(hooks{attributes: func(*fuse.Attr) { time.Sleep(100 * time.Millisecond) }})
	_, err := j.read("a")
	assertPassing(t, err)
}

func TestANewRootJudgesAWalkOnNFSOnlyOnceItsDirectoriesAreRenewed(t *testing.T) {
	t.Parallel()
	q := &quirks{cacheLife: time.Hour}
	s := onQuirks(t, q)
	s.write("d/large", large)
	j := s.start()
	j.stat("d/large")
	s.write("log", "")
	j.changeRoot()
	j.mounts.table[j.top].Client, j.mounts.table[j.top].listsAttributes = fstype.Client{}, true
	remembered, dir := true, j.stat("d").Ino
	q.hook(hooks{
		hides:      func(name string) bool { return remembered && name == "large" },
		attributes: func(a *fuse.Attr) { remembered = remembered && a.Ino != dir },
	})
	_ = forceLookup(0, j.abs("d/large")) // so that this client has the miss
	j.gives("d/large", large)
}
