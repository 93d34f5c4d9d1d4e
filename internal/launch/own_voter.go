package launch

import (
	"bytes"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/listener"
)

// An ownStart is how far a voter knows the job's own cache to have come.
type ownStart struct {
	starter singleflight.Group

	learning sync.Once
	decided  []byte // an ownCache, set before known is closed
	known    chan struct{}
}

// describe answers request.Describe, well within the time that the caller allows.
func (s *server) describe(ctx context.Context, use FirstUse) ([]byte, error) {
	select {
	case <-s.own.known:
		return s.own.decided, nil
	default:
	}
	var ended <-chan singleflight.Result
	if !s.prefixIsARuns() {
		ended = s.own.starter.DoChan("", func() (any, error) {
			c := ownCommand(ctx, "site", StarterCommand)
			c.Stdin = bytes.NewReader(job.Encode(use.completed(s.job.ID)))
			return outputOf(c)
		})
	}
	select {
	case <-s.own.known:
		return s.own.decided, nil
	case starter := <-ended:
		return nil, starter.Err
	case <-time.After(listener.AnswerTime / 2):
		return nil, nil
	}
}

// learn is given the ownCache that has been decided. Every voter then calls on the late hosts, since the starter may be lost.
func (s *server) learn(decided []byte) {
	s.own.learning.Do(func() {
		s.own.decided = decided
		close(s.own.known)
		if own, err := job.Decode[ownCache](decided); err == nil { // or else those who ask say so
			for _, address := range own.Late {
				go s.invite(address)
			}
		}
	})
}

// invite tries, less and less often, until the host at address has been told to join.
func (s *server) invite(address string) {
	const longest = 30 * time.Second
	for delay := listener.BeatInterval; ; delay = min(delay*3/2, longest) {
		time.Sleep(delay)
		if s.call(context.Background(), address, request{Join: true}, new(bool)) == nil {
			return
		}
	}
}
