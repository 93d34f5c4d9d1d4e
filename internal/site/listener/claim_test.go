package listener

import (
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

// A panel is voters on loopback addresses.
type panel struct {
	Network
	addresses, files []string
	voters           []atomic.Pointer[Voter]
	inUse            atomic.Bool
	// learned has each value that a voter was told had been decided.
	learned sync.Map
}

func newPanel(t *testing.T, size int) *panel {
	t.Parallel()
	n, err := NewNetwork(job.NewKey())
	require.NoError(t, err)
	p := &panel{Network: n, voters: make([]atomic.Pointer[Voter], size)}
	subnet := job.NewKey()
	for i := range size {
		p.addresses = append(p.addresses, fmt.Sprintf("127.%d.%d.%d", subnet[0], subnet[1], i+1))
		p.files = append(p.files, filepath.Join(t.TempDir(), "votes"))
		p.restart(t, i)
		if i == 0 {
			p.ports = []string{"0"}
		}
		l, err := net.Listen("tcp", net.JoinHostPort(p.addresses[i], p.ports[0]))
		require.NoError(t, err)
		t.Cleanup(func() { _ = l.Close() })
		_, p.ports[0], _ = net.SplitHostPort(l.Addr().String())
		go n.Serve(l, func(c *Conn) {
			if c.Receive(new(bool), time.Minute) == nil {
				p.voters[i].Load().Serve(c)
			}
		})
	}
	return p
}

func (p *panel) restart(t *testing.T, i int) {
	v, err := NewVoter(p.files[i], p.inUse.Load, func(value []byte) { p.learned.Store(string(value), true) })
	require.NoError(t, err)
	p.voters[i].Store(v)
}

// claimOf returns a claim of just those voters, once they are free.
func (p *panel) claimOf(t *testing.T, voters ...int) (c *Claim) {
	var addresses []string
	for _, i := range voters {
		addresses = append(addresses, p.addresses[i])
	}
	require.Eventually(t, func() bool {
		c, _ = p.Claim(t.Context(), addresses, true)
		return c != nil
	}, time.Minute, time.Millisecond)
	return c
}

func TestOnlyOneOfManyClaimsIsGranted(t *testing.T) {
	p := newPanel(t, 5)
	var (
		holders  atomic.Int64
		claiming sync.WaitGroup
	)
	for i := range 8 {
		claiming.Go(func() {
			c := p.claimOf(t, 0, 1, 2, 3, 4)
			defer c.Release()
			assert.EqualValues(t, 1, holders.Add(1))
			defer holders.Add(-1)
			if c.Earlier == nil {
				c.Earlier = fmt.Append(nil, "cache ", i)
			}
			assert.NoError(t, c.Decide(c.Earlier))
		})
	}
	claiming.Wait()
	var learned []any
	for value := range p.learned.Range {
		learned = append(learned, value)
	}
	assert.Len(t, learned, 1)
}

func TestAReleasedPrefixIsFreeAtOnceUnlessItIsInUse(t *testing.T) {
	p := newPanel(t, 2)
	for range 20 {
		c, err := p.Claim(t.Context(), p.addresses, true)
		require.NoError(t, err)
		c.Release()
	}
	p.inUse.Store(true)
	_, err := p.Claim(t.Context(), p.addresses, true)
	assert.ErrorIs(t, err, ErrTaken)
}

func TestADecisionOutlivesItsClaimAndItsVoters(t *testing.T) {
	p := newPanel(t, 3)
	lost := p.claimOf(t, 0) // it has reached only one of the three
	require.Equal(t, 1, lost.tell(step{Accept: []byte("never decided")}))
	lost.Release()
	second := p.claimOf(t, 1, 2)
	require.Nil(t, second.Earlier)
	require.NoError(t, second.Decide([]byte("decided")))
	second.Release()
	for i := range p.voters {
		p.restart(t, i)
	}
	for _, most := range [][]int{{0, 1}, {2, 0}} {
		third := p.claimOf(t, most...)
		assert.Equal(t, "decided", string(third.Earlier))
		third.Release()
	}
}

func TestAPausedClaimLosesItsGrantsAndDecidesNothing(t *testing.T) {
	p := newPanel(t, 3)
	paused := p.claimOf(t, 0, 1, 2)
	for _, g := range paused.grants {
		g.mu.Lock()
	}
	next := p.claimOf(t, 0, 1, 2)
	defer next.Release()
	for _, g := range paused.grants {
		g.mu.Unlock()
	}
	require.ErrorContains(t, paused.Decide([]byte("stale")), "of the 3 hosts")
	assert.NoError(t, next.Decide([]byte("fresh")))
}

func TestAListenerIsFoundBehindAnotherJobsPort(t *testing.T) {
	ours := newPanel(t, 1)
	theirs, err := NewNetwork(job.NewKey())
	require.NoError(t, err)
	l, err := net.Listen("tcp", ours.addresses[0]+":0")
	require.NoError(t, err)
	defer l.Close()
	go theirs.Serve(l, func(*Conn) { t.Error("a caller with another key was served") })
	_, taken, _ := net.SplitHostPort(l.Addr().String())

	caller := Network{[]string{taken}, ours.tls}
	_, err = caller.Dial(t.Context(), ours.addresses[0])
	require.ErrorContains(t, err, "does not hold this job's key")
	caller.ports = append(caller.ports, ours.ports...)
	c, err := caller.Claim(t.Context(), ours.addresses, true)
	require.NoError(t, err)
	c.Release()
}
