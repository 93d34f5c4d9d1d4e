package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// manyRanks on each of three nodes, with a deadline of 6 s, are held however quick the root's first stats were.
// With fewer it depends on those, and idle storage answers one at once, whatever its limit.
const manyRanks = 30

func TestRanksStayHeldThroughAFailureOfStorage(t *testing.T) {
	ownCores(t, 4)
	const chunks, ops = 320, 40 // 8 s, of which a deadline of 6 s leaves 3 to ranks
	server, top := slowStorage(t, ops, chunks/4<<20, numbered("input/f%d", 4)...)
	soonAfterTheStart := atRead(t, server, ops/2+1)
	c := &cluster{state: t.TempDir()}
	c.process = startLocal(t, c.state, 3, "echo ready; exec cat", "--ranks", fmt.Sprint(manyRanks), "--path", top+"/input", "--deadline", "6s")
	soonAfterTheStart(func() { server.SetMode(standin.Fail) })
	defer server.SetMode(standin.Up)
	time.Sleep(15 * time.Second) // the root gives up on a read after 10 s
	assert.NotContains(t, c.stdout.String(), "ready")
	assert.Contains(t, c.stderr.String(), "ranks are waiting for a preload, and nothing is coming")

	server.SetMode(standin.Up)
	c.awaitOutput(t, "ready\n", 1)
	assert.GreaterOrEqual(t, server.Counts().Ops.Bytes, int64(chunks-3*ops)<<20)
}

func TestASnapshotIsLoadedWhileRanksAreHeld(t *testing.T) {
	ownCores(t, 8)
	const chunks, ops, size = 320, 40, 1 << 20
	for _, outage := range []bool{false, true} {
		t.Run(fmt.Sprint("outage=", outage), func(t *testing.T) {
			t.Parallel()
			input, inputTop := slowStorage(t, ops, chunks/4<<20, numbered("input/f%d", 4)...)
			disk, content, names := t.TempDir(), map[string]string{}, numbered("sw/lib%d", 16)
			require.NoError(t, os.Mkdir(disk+"/sw", 0o755))
			for i, name := range names {
				bytes := make([]byte, size)
				_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(bytes)
				content[name] = string(bytes)
				require.NoError(t, os.WriteFile(filepath.Join(disk, name), bytes, 0o644))
			}
			software := serveStandin(t, standin.Config{Dir: disk})
			top := mountStandin(t, software, "job")
			treecache(t, "snapshot", "save", top+"/sw", "--out", disk+"/sw.snap").ok(t)
			saving := software.Counts().Ops.Bytes

			afterASecond := atRead(t, input, ops+1)
			c := &cluster{state: t.TempDir()}
			c.process = startLocal(t, c.state, 3, "echo ready; exec cat", "--ranks", fmt.Sprint(manyRanks), "--path", inputTop+"/input", "--snapshot", top+"/sw.snap", "--deadline", "6s", "--no-remember")
			afterASecond(func() {
				if outage { // the hold then cannot end
					input.SetMode(standin.Fail)
				}
			})
			defer input.SetMode(standin.Up)
			require.Eventually(t, func() bool { return software.Counts().Ops.Bytes-saving >= int64(len(names))*size }, patience, 10*time.Millisecond)
			if outage {
				assert.NotContains(t, c.stdout.String(), "ready")
				input.SetMode(standin.Up)
			}
			c.awaitOutput(t, "ready\n", 3*manyRanks)
			assert.GreaterOrEqual(t, input.Counts().Ops.Bytes, int64(chunks-3*ops)<<20)
			for _, name := range names {
				assert.True(t, content[name] == readText(t, c.prefix(2)+top, name), name) //nolint:testifylint // too long to print
			}
		})
	}
}
