package bypass

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/status"
)

func TestFilesAreSummedByTheTreeThatAUserWouldName(t *testing.T) {
	s := Sampler{files: map[string]file{
		"/fs/env/bin/python":              {"/fs", 1 << 20, true},
		"/fs/env/lib/python3/x/lib/_x.so": {"/fs", 2 << 20, true},
		"/fs/ann/data/train/a/1":          {"/fs", 4 << 20, false},
		"/fs/ann/data/train/b/2":          {"/fs", 4 << 20, false},
		"/fs/ann/job/run.sh":              {"/fs", 100, false},
	}}
	assert.Equal(t, []status.Tree{{Dir: "/fs/ann/data/train", Files: 2, Bytes: 8 << 20}, {Dir: "/fs/env", Files: 2, Bytes: 3 << 20, HasCode: true}}, s.Trees())
}

func TestTreecachesOwnProgramIsNotReadAroundTheCache(t *testing.T) {
	s := Sampler{storage: map[uint64]string{1: "/home"}}
	s.see("/home/ann/bin/treecache", 1, 14<<20, true)
	s.see("/home/ann/bin/solve", 1, 2<<20, true)
	assert.Equal(t, []status.Tree{{Dir: "/home/ann", Files: 1, Bytes: 2 << 20, HasCode: true}}, s.Trees())
}
