package e2e

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// drafts returns the files of the saves of p that have not ended well.
func (p *packedTree) drafts() []string {
	names, _ := filepath.Glob(p.file + ".versions/*.partial")
	return names
}

func TestASaveUnderNohupOutlivesAHangUp(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	server := serveStandin(t, standin.Config{Dir: p.top, Ops: 500})
	saving := startProgram(t, "nohup", treecachePath, "snapshot", "save", mountStandin(t, server, "saver")+"/sw", "--out", p.file)
	require.Eventually(t, func() bool { return len(p.drafts()) > 0 }, patience, time.Millisecond)
	_ = saving.cmd.Process.Signal(syscall.SIGHUP) // on a busy machine it may have ended
	saving.wait(t).ok(t)
}
