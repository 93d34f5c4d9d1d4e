package view

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// failingDir gives err for every name.
type failingDir struct {
	Node
	err error
}

func (d failingDir) Lookup(context.Context, string) (Node, error) { return nil, d.err }

func TestAFaultBesideAVenvIsNotTakenForALinkToStorage(t *testing.T) {
	lookUp := func(err error) (Node, error) {
		venvs := []string{"/project/venv"}
		project := &mirror{failingDir{err: err}, "/project", &mirrored{dirs: venvs, twins: venvs}}
		return project.Lookup(t.Context(), "current")
	}
	fault := errors.New("no answer")
	_, err := lookUp(fault)
	require.ErrorIs(t, err, fault)

	for _, errno := range []syscall.Errno{syscall.ENOENT, syscall.ESTALE} { // as for output
		link, err := lookUp(&item.Refusal{Errno: errno})
		require.NoError(t, err)
		assert.Equal(t, "/project/current", link.Entry().Target)
		assert.False(t, link.Entry().Shared)
	}
}
