package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/ledger"
)

// A root that dies during a last fetch loses the item for good, so items must seldom need one.
func TestAnItemWithOneFetchLeftOutlivesThreeOfItsReplicas(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 16})
	keys := w.files("f", 1, 10*kB)
	id := salt.ID(keys[0])
	w.leader.inLedger(func(l *ledger.Core) { l.Grant(w.now, id, 0, func(err error) { require.NoError(t, err) }) })
	w.wait(time.Second)
	w.all[0].read(keys, readPattern{})
	w.finish()
	w.wait(time.Second)
	require.Equal(t, 4, w.copies(keys[0]))

	replicas := w.topology.Replicas(id)
	w.reboot(time.Second, w.all[replicas[0]], w.all[replicas[1]], w.all[replicas[2]])
	w.wait(10 * time.Second)
	require.Equal(t, 4, w.copies(keys[0]))
}
