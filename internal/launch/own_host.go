package launch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/site/listener"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// mostFailures is how often a host fails to join before that ends the job, if a call waits there.
const mostFailures = 3

func (s *server) becomeDue() {
	select {
	case s.due <- struct{}{}:
	default:
	}
}

// joinWhenDue brings this host into the job's own cache, once a call waits here or that cache has begun.
func (s *server) joinWhenDue(ctx context.Context, wanted <-chan int) {
	for failures := 0; ; {
		thread, isDue := 0, false
		select {
		case thread = <-wanted:
		case <-s.due:
			isDue = true
		case <-ctx.Done():
			return
		}
		use := s.own.use.Load()
		if s.hasRunsAgent() || prefixIsTaken() {
			continue
		}
		if use == nil && seeksProgram(thread) {
			_ = rpc.Missing(thread) // or else it is wanted again
			continue
		} else if use == nil {
			use = new(firstUseBy(thread))
		}
		own, err := s.describe(ctx, *use)
		if own != nil {
			err = s.join(own)
		} else if s.own.progresses() {
			_ = rpc.Postpone() // with no site helper, no mount process can come
		}
		if err != nil {
			if failures++; failures >= mostFailures && !isDue {
				_ = rpc.EndJob(fmt.Sprintf("the job's cache cannot start on %s: %v", s.job.Host, err)) // or else the wait ends the job
			}
		}
		if isDue {
			time.AfterFunc(listener.BeatInterval<<min(failures, 8), s.becomeDue)
		}
	}
}

// seeksProgram reports whether a thread only searches its PATH for treecache, in a directory that lacks it.
// To start the job's own cache for that would take the prefix from the launch that is about to begin.
func seeksProgram(thread int) bool {
	file, found := job.CutSitePrefix(procfs.Thread(thread).AskedPath())
	if !found || filepath.Base(file) != filepath.Base(wrap.ProgramName) {
		return false
	}
	// This host's storage may have stalled.
	_, err := timed.Call(listener.AnswerTime, func() (any, error) { return nil, syscall.Stat(file, new(syscall.Stat_t)) })
	return errors.Is(err, syscall.ENOENT)
}

// untilOutvoted returns the input of the agent in dir, which ends if this host learns that another starter's cache has been decided.
func (s *server) untilOutvoted(dir string, input io.Reader) io.Reader {
	r, w := io.Pipe()
	go func() {
		_, err := io.Copy(w, input)
		w.CloseWithError(err)
	}()
	go func() {
		<-s.own.known
		if own, err := job.Decode[ownCache](s.own.decided); err == nil && own.Agent.Dir != dir {
			_ = w.Close()
		}
	}()
	return r
}

// join runs an agent of an ownCache, with no launcher, until it ends.
func (s *server) join(decided []byte) error {
	own, err := job.Decode[ownCache](decided)
	if err != nil {
		return err
	}
	if !s.onPrefix.TryLock() {
		return nil // a starter has come first
	}
	defer s.onPrefix.Unlock()
	parcel, _ := json.Marshal(own.Parcel) // never fails
	return s.runAgent(own.Agent, nil, bytes.NewReader(append(parcel, '\n')), io.Discard)
}
