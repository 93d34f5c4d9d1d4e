package listener

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"

	"kestrel.example/treecache/internal/job"
)

// A few of a job's listeners are its voters. Each grants one claim at a time, so the launch that most of them have
// granted is the only one, and has the prefix. A grant lasts as long as its connection shows life.
//
// The job's own cache outlives whatever started it, so its claim goes on to decide on its description, once and for all.
// That is single-decree Paxos: a grant is the promise, and a later claim must decide on what it finds accepted.

const (
	// mostVoters bounds how many copies of a description one host sends.
	mostVoters = 15

	// BeatInterval is how often whoever holds a grant shows life.
	BeatInterval = 500 * time.Millisecond
	// lease is the silence after which a grant is lost.
	lease = 4 * time.Second
)

// Voters returns those of a job's hosts that vote, from the first. Neighbours fail together, so they lie far apart.
func Voters(hosts []string) []string {
	voters := make([]string, min(len(hosts), mostVoters))
	for i := range voters {
		voters[i] = hosts[i*len(hosts)/len(voters)]
	}
	return voters
}

// A ballot orders claims. It is the time at which one was made, so clocks that differ can delay a claim, but no more.
type ballot int64

// A proposal is a description that some claim has put to the voters. The zero value is none.
type proposal struct {
	Ballot ballot
	Value  []byte
}

// A grant answers the ballot with which a claim opens.
type grant struct {
	Granted  bool
	Accepted proposal
}

// A step is any later message of a claim, and is answered by true. The zero value only shows life.
type step struct {
	Accept []byte
	// Decided says that most voters have accepted, and Release ends the claim.
	Decided, Release bool
}

// votes are what a voter must not forget when its listener is replaced.
type votes struct {
	Promised ballot
	Accepted proposal
}

// A Voter is safe for concurrent use.
type Voter struct {
	file    string
	inUse   func() bool
	decided func([]byte)

	// granted is locked for as long as a claim has the grant, and guards votes.
	granted sync.Mutex
	votes   votes
}

// NewVoter returns a voter that keeps its votes in file. It grants nothing while inUse reports that the
// prefix is still an earlier launch's. It calls decided with the description of the job's own cache, perhaps often.
func NewVoter(file string, inUse func() bool, decided func([]byte)) (*Voter, error) {
	v := &Voter{file: file, inUse: inUse, decided: decided}
	data, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return v, nil
	} else if err != nil {
		return nil, err
	}
	kept, err := job.Decode[votes](data)
	if err != nil {
		return nil, err
	}
	v.votes = *kept
	return v, nil
}

// Serve answers the claim on c until it ends.
func (v *Voter) Serve(c *Conn) {
	var b ballot
	if c.Receive(&b, lease) != nil {
		return
	}
	if !v.granted.TryLock() {
		_ = c.Send(grant{}) // silence grants nothing either
		return
	}
	last := v.follow(c, b)
	v.granted.Unlock()
	if last != nil {
		_ = c.Send(last) // only now, so that the same script's next claim finds the voter free
	}
}

// follow serves a claim that has the lock. It returns the answer, if any, that ends it.
func (v *Voter) follow(c *Conn, b ballot) (last any) {
	if b <= v.votes.Promised || v.inUse() {
		return grant{}
	}
	if v.keep(votes{b, v.votes.Accepted}) != nil || c.Send(grant{true, v.votes.Accepted}) != nil {
		return nil
	}
	for {
		var s step
		switch err := c.Receive(&s, lease); {
		case err != nil, s.Accept != nil && v.keep(votes{b, proposal{b, s.Accept}}) != nil:
			return nil
		case s.Release:
			return true
		case s.Decided:
			v.decided(v.votes.Accepted.Value)
		}
		if c.Send(true) != nil {
			return nil
		}
	}
}

func (v *Voter) keep(now votes) error {
	err := job.ReplaceFile(v.file, "votes-", job.Encode(now))
	if err == nil {
		v.votes = now
	}
	return err
}
