package launch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/listener"
)

const (
	// askSpacing is how much later than the one before it a host asks for the job's own cache. When
	// ranks begin everywhere at once, the starter reaches most hosts before they have asked.
	askSpacing = 500 * time.Microsecond
	// mostFailures is how often a host fails to join before that ends the job, if a call waits there.
	mostFailures = 3
)

func (s *server) becomeDue() {
	select {
	case s.due <- struct{}{}:
	default:
	}
}

// joinWhenDue brings this host into the job's own cache, once a call waits here or that cache has begun.
func (s *server) joinWhenDue(ctx context.Context, wanted <-chan int) {
	turn := time.Duration(slices.Index(s.hosts.names(), s.job.Host)) * askSpacing
	var (
		voters   []string // the first is the one to ask
		failures int
	)
	for {
		thread, isDue := 0, false
		select {
		case thread = <-wanted:
		case <-s.due:
			isDue = true
		case <-ctx.Done():
			return
		}
		if !s.lacksAgent() {
			continue
		}
		use := firstUseBy(thread)
		if time.Sleep(turn); !s.lacksAgent() {
			continue
		}
		if voters == nil {
			voters = s.votersAddresses(ctx)
		}
		own, err := s.askVoters(ctx, voters, use)
		if own != nil {
			err = s.join(own)
		}
		if err != nil {
			if failures++; failures >= mostFailures && !isDue {
				_ = door.EndJob(fmt.Sprintf("the job's cache cannot start on %s: %v", s.job.Host, err)) // or else the wait ends the job
			}
		}
		if isDue {
			time.AfterFunc(listener.BeatInterval<<min(failures, 8), s.becomeDue)
		}
	}
}

// lacksAgent reports whether the prefix is free here, with no agent on its way there.
func (s *server) lacksAgent() bool {
	if !s.onPrefix.TryLock() {
		return false
	}
	defer s.onPrefix.Unlock()
	return !prefixIsTaken()
}

// askVoters returns the answer of the first that gives one, which is nil if the cache is not yet decided. It moves the silent ones last.
func (s *server) askVoters(ctx context.Context, voters []string, use FirstUse) (_ *ownCache, err error) {
	for range voters {
		var r reply
		if err = s.call(ctx, voters[0], request{Describe: &use}, &r); err != nil || r.Failure != "" {
			copy(voters, append(slices.Clone(voters[1:]), voters[0]))
		}
		switch {
		case err != nil:
		case r.Failure != "":
			return nil, errors.New(r.Failure)
		case r.Answer == nil:
			return nil, nil //nolint:nilnil // not yet
		default:
			return job.Decode[ownCache](r.Answer)
		}
	}
	return nil, nil //nolint:nilnil // their prologs may be late, and the holder bounds the wait
}

// join runs an agent of own, with no launcher, until it ends.
func (s *server) join(own *ownCache) error {
	if !s.onPrefix.TryLock() {
		return nil // the starter has come first
	}
	defer s.onPrefix.Unlock()
	parcel, _ := json.Marshal(own.Parcel) // never fails
	return s.runAgent(own.Agent, bytes.NewReader(append(parcel, '\n')), io.Discard)
}
