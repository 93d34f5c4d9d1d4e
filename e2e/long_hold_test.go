package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/testbed/standin"
)

func TestAHoldDoesNotCountAgainstTheStartTimeout(t *testing.T) {
	ownCores(t, 4)
	const chunks, ops, timeout = 200, 40, 15 * time.Second
	server, top := slowStorage(t, ops, chunks/4<<20, numbered("input/f%d", 4)...)
	afterOneRead := atRead(t, server, 2)
	p := startProgram(t, "env", "SLURM_NTASKS=2000", treecachePath, "run", "-q", "--tmp-dir", t.TempDir(), "--cache-size", "512MiB",
		"--path", top+"/input", "--deadline", "12s", "--start-timeout", timeout.String(), "--", "echo", "ran")
	afterOneRead(func() { server.SetMode(standin.Fail) })
	time.Sleep(timeout) // the hold then cannot have ended in time
	assert.Empty(t, p.stdout.String())
	server.SetMode(standin.Up)
	assert.Equal(t, "ran\n", p.wait(t).ok(t))
}
