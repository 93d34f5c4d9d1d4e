package root

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func drain(s *sweep) (paths []string) {
	for p, ok := s.next(); ok; p, ok = s.next() {
		paths = append(paths, p)
	}
	return paths
}

func TestSweepTakesEachDirectoryOnceAndInTurn(t *testing.T) {
	s := newGuesses().fileSweep
	s.add("/b", listing("f", "sub/"))
	s.add("/empty", nil)
	s.add("/a", listing("g"))
	s.add("/b", listing("f", "sub/"))
	assert.Equal(t, []string{"/b/f", "/b/sub", "/a/g"}, drain(&s))
}

func TestSweepOfDirectoriesPassesOverFiles(t *testing.T) {
	s := newGuesses().dirSweep
	s.add("/a", listing("f", "sub/", "z"))
	assert.Equal(t, []string{"/a/sub"}, drain(&s))
}
