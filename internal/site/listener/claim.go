package listener

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// gatherTime is how long a claim tries to reach most voters, and lateTime how long it then waits for the rest.
	gatherTime, lateTime = 10 * time.Second, 200 * time.Millisecond
)

// ErrTaken means that another launch has the prefix, or is claiming it.
var ErrTaken = errors.New("another cache of this job has it")

// A Claim is the grants of most voters.
type Claim struct {
	// Earlier is a description of the job's own cache that may have been decided. The claim can decide on no other.
	Earlier []byte

	voters int
	grants []*granted
}

// A granted is the connection to a voter that has granted a claim.
type granted struct {
	mu sync.Mutex // guards conn
	// conn is closed at its first error, so a voter never sees a step without all those before it.
	conn *Conn
}

func (g *granted) take(s step) (done bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.conn.Call(s, &done) != nil || s.Release {
		_ = g.conn.NetConn().Close()
	}
	return done
}

// Claim asks the voters at those addresses for the prefix. Each is first sent opening, on which it must call Voter.Serve.
func (n Network) Claim(ctx context.Context, voters []string, opening any) (*Claim, error) {
	c, b := &Claim{voters: len(voters)}, ballot(time.Now().UnixNano())
	var (
		latest proposal
		err    error
	)
	// All claims ask in the same order and yield at the first refusal, so of two at once, one gets every grant.
	for _, conn := range n.gather(ctx, voters) {
		var answer grant
		if err == nil && conn.Send(opening) == nil && conn.Call(b, &answer) == nil && !answer.Granted {
			err = ErrTaken
		}
		if !answer.Granted {
			_ = conn.Close()
			continue
		}
		if answer.Accepted.Ballot > latest.Ballot {
			latest = answer.Accepted
		}
		g := &granted{conn: conn}
		c.grants = append(c.grants, g)
		go func() {
			for g.take(step{}) {
				time.Sleep(BeatInterval)
			}
		}()
	}
	if err == nil {
		err = c.needMost(len(c.grants))
	}
	if err != nil {
		c.Release()
		return nil, err
	}
	c.Earlier = latest.Value
	return c, nil
}

// gather returns connections to those of voters that answer, in their order.
func (n Network) gather(ctx context.Context, voters []string) []*Conn {
	ctx, cancel := context.WithTimeout(ctx, gatherTime)
	defer cancel()
	var (
		conns    = make([]*Conn, len(voters))
		answered atomic.Int64
		dialling sync.WaitGroup
	)
	for i, address := range voters {
		dialling.Go(func() {
			if conns[i], _ = n.Await(ctx, address); conns[i] != nil && 2*int(answered.Add(1)) > len(voters) {
				time.AfterFunc(lateTime, cancel)
			}
		})
	}
	dialling.Wait()
	return slices.DeleteFunc(conns, func(c *Conn) bool { return c == nil })
}

func (c *Claim) needMost(answers int) error {
	if 2*answers <= c.voters {
		return fmt.Errorf("only %d of the %d hosts that vote on it answer", answers, c.voters)
	}
	return nil
}

// tell has every voter take s, and returns how many did.
func (c *Claim) tell(s step) int {
	var (
		done    atomic.Int64
		telling sync.WaitGroup
	)
	for _, g := range c.grants {
		telling.Go(func() {
			if g.take(s) {
				done.Add(1)
			}
		})
	}
	telling.Wait()
	return int(done.Load())
}

// Decide makes description that of the job's own cache, for good. After an error, a later claim may still do so.
func (c *Claim) Decide(description []byte) error {
	if err := c.needMost(c.tell(step{Accept: description})); err != nil {
		return err
	}
	c.tell(step{Decided: true})
	return nil
}

// Release ends the claim, if there is one.
func (c *Claim) Release() {
	if c != nil {
		c.tell(step{Release: true})
	}
}
