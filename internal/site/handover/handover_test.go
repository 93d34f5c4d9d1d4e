package handover

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A world is a job's hosts, on a network that loses and delays messages until it is healed.
type world struct {
	*testing.T
	servers map[string]*Server

	mu     sync.Mutex // guards the rest
	random *rand.Rand
	healed bool
	states map[string]step
	users  map[string]bool
}

// happens reports true once in so many calls, until w is healed.
func (w *world) happens(onceIn int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.healed && w.random.IntN(onceIn*len(w.servers)) == 0
}

func (w *world) dial(_ context.Context, address string, r Request) (Conn, error) {
	if w.happens(8) {
		return nil, errors.New("out of reach")
	}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		w.servers[address].Serve(r, w.conn(far))
	}()
	return w.conn(near), nil
}

func (w *world) conn(c net.Conn) Conn { return faultyConn{c, w, gob.NewEncoder(c), gob.NewDecoder(c)} }

type faultyConn struct {
	net.Conn
	world *world
	out   *gob.Encoder
	in    *gob.Decoder
}

func (c faultyConn) Send(value any) error {
	if c.world.happens(8) {
		return nil
	}
	return errors.Join(c.SetWriteDeadline(time.Now().Add(time.Second)), c.out.Encode(value))
}

func (c faultyConn) Receive(value any, limit time.Duration) error {
	return errors.Join(c.SetReadDeadline(time.Now().Add(limit)), c.in.Decode(value))
}

// A fakePrefix may get a user at the last moment before it is held.
type fakePrefix struct {
	*world
	host string
}

func (p fakePrefix) look(View) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.users[p.host] {
		p.users[p.host] = p.states[p.host] == hold // it ends some time after it has been let go on
		return errors.New("has a user")
	}
	return nil
}

func (p fakePrefix) hold(View) error {
	if p.happens(8) {
		time.Sleep(3 * answerTime)
	}
	used := p.happens(2)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.states[p.host], p.users[p.host] = hold, used
	return nil
}

func (p fakePrefix) resume(View) { p.end(resume) }

func (p fakePrefix) giveBack(View) { p.end(giveBack) }

func (p fakePrefix) end(outcome step) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.states[p.host] = outcome
	for host, state := range p.states {
		assert.True(p, state == hold || state == outcome, "%s and %s show two views", host, p.host)
		assert.False(p, outcome == giveBack && p.users[host], "%s has lost the view under a user", host)
	}
}

func TestAllHostsGiveThePrefixBackOrNone(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			w := &world{T: t, servers: map[string]*Server{}, random: rand.New(rand.NewPCG(seed, 0)), states: map[string]step{}, users: map[string]bool{}}
			tenancy := &Tenancy{View: View{ID: "launch"}}
			for i := range []int{1, 2, 3, 5, 8, 3 * fanOut}[seed%6] {
				name := fmt.Sprint("n", i)
				tenancy.Hosts, w.states[name] = append(tenancy.Hosts, Host{name, name}), resume
				w.servers[name] = &Server{dial: w.dial, files: files(t.TempDir()), prefix: fakePrefix{w, name}}
			}
			require.NoError(t, w.servers["n0"].begin(tenancy))
			time.Sleep(2 * time.Minute)
			w.mu.Lock()
			w.healed = true
			w.mu.Unlock()
			time.Sleep(2 * time.Minute)
			synctest.Wait()
			for host, state := range w.states {
				assert.Equal(t, giveBack, state, "%s, with seed %d", host, seed)
			}
		})
	}
}

func TestANewListenerEndsItsPredecessorsHoldAsTheStewardDecided(t *testing.T) {
	for _, outcome := range []step{resume, giveBack} {
		synctest.Test(t, func(t *testing.T) {
			w := &world{T: t, healed: true, states: map[string]step{"n1": hold}}
			w.servers = map[string]*Server{"n0": {files: files(t.TempDir())}}
			steward, held := w.servers["n0"], try{View{ID: "launch"}, 7, Host{"n0", "n0"}}
			s := &Server{dial: w.dial, files: files(t.TempDir()), prefix: fakePrefix{w, "n1"}}
			steward.steward.running.Store(held.Number)
			require.NoError(t, s.files.keep(heldFile, held))
			s.recoverHold()
			later := func() step {
				time.Sleep(time.Minute)
				w.mu.Lock()
				defer w.mu.Unlock()
				return w.states["n1"]
			}
			assert.Equal(t, hold, later())
			if outcome == giveBack {
				require.NoError(t, steward.files.markOver(held.ID))
			}
			steward.steward.running.Store(0)
			assert.Equal(t, outcome, later())
		})
	}
}
