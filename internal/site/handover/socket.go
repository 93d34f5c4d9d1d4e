package handover

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"kestrel.example/treecache/internal/site/rpc"
)

// This file has what passes between a listener and the launchers and agents on its own host.

const (
	hostFiles     = files(rpc.UserDir)
	stewardSocket = "steward.socket"
	// dismissTime is how long an agent has to end.
	dismissTime = 8 * time.Second
	// callTime is how long a launcher waits for its steward, which is enough for a try.
	callTime = 40 * time.Second
)

// A call is a launcher's request to the steward. It is answered by the text of an error.
type call struct {
	Begin    *Tenancy
	Finished string
	// ForStep says that the caller's parent is about to start one.
	ForStep bool
}

// Listen returns this host's Server, which goes on where any earlier listener's has stopped.
func Listen(dial Dialer) (*Server, error) {
	s := &Server{dial: dial, files: hostFiles, prefix: new(sitePrefix)}
	l, err := listen(stewardSocket)
	if err != nil {
		return nil, err
	}
	s.recoverHold()
	if err := s.recoverTenancy(); err != nil {
		return nil, err
	}
	go func() {
		for c, err := l.AcceptUnix(); err == nil; c, err = l.AcceptUnix() {
			go s.answer(c)
		}
	}()
	return s, nil
}

func listen(name string) (*net.UnixListener, error) {
	hostFiles.forget(name)
	return net.ListenUnix("unix", &net.UnixAddr{Name: hostFiles.path(name)})
}

func dial(name string, limit time.Duration) (*net.UnixConn, error) {
	c, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: hostFiles.path(name)})
	if err == nil {
		_ = c.SetDeadline(time.Now().Add(limit)) // it is open
	}
	return c, err
}

func (s *Server) answer(c *net.UnixConn) {
	defer c.Close()
	var request call
	if gob.NewDecoder(c).Decode(&request) != nil {
		return
	}
	callers, refusal := lineageOf(rpc.PeerOf(c)), ""
	switch t := request.Begin; {
	case len(callers) == 0:
		refusal = "the job's listener cannot see this process"
	case request.ForStep && len(callers) > 1:
		s.decideFor(callers[1], callers[0])
	case t != nil:
		t.Launcher, t.Waiting = callers[0], callers
		if err := s.begin(t); err != nil {
			refusal = err.Error()
		}
	default:
		if objection := s.decide(request.Finished, callers); objection != (Objection{}) {
			refusal = objection.String()
		}
	}
	_ = gob.NewEncoder(c).Encode(refusal) // the launcher may have been killed
}

func (request call) make() error {
	var refusal string
	c, err := dial(stewardSocket, callTime)
	if err == nil {
		defer c.Close()
		err = cmp.Or(gob.NewEncoder(c).Encode(request), gob.NewDecoder(c).Decode(&refusal))
	}
	if err != nil {
		return fmt.Errorf("this host's listener %s (%w)", silence, err)
	} else if refusal != "" {
		return errors.New(refusal)
	}
	return nil
}

// Begin makes this host's listener the steward of the calling launcher, before any of its agents starts.
func Begin(t Tenancy) error { return call{Begin: &t}.make() }

// Finish says that a launch is over, and makes one try. The error says why its view stays.
func Finish(id string) error { return call{Finished: id}.make() }

// Hasten makes one try at once, if a launch from this host is over and still has the prefix.
func Hasten() { _ = call{}.make() } // then the prefix stays taken

// HastenForStep is Hasten for a hook that srun runs before its tasks. Whatever has started that srun may still be a user.
func HastenForStep() {
	if t := kept[Tenancy](hostFiles, tenancyFile); t != nil && !t.Launcher.runs() {
		_ = call{ForStep: true}.make() // then the step keeps the view
	}
}

// IsOver reports whether a launch is to have the prefix no more.
func IsOver(id string) bool { return hostFiles.isOver(id) }

func agentSocket(id string) string { return id + ".socket" }

// Attend is called by an agent before it takes the prefix, and fails if it comes too late. Stop is called when the agent is to end.
// The listener writes heldFile and then calls the socket, and this goes the other way round. So one of them notices the other.
func Attend(id string, stop func()) error {
	l, err := listen(agentSocket(id))
	if err != nil {
		return err
	}
	if held := kept[try](hostFiles, heldFile); held != nil && held.ID == id || IsOver(id) {
		return errors.Join(errors.New("the launch is over"), l.Close())
	}
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			defer c.Close() //nolint:revive // which tells the listener that the agent has ended
			stop()
		}
	}()
	return nil
}

// dismiss ends a launch's agent, if one runs. It returns the ID of one that has not ended in time.
func dismiss(id string) (agent int) {
	c, err := dial(agentSocket(id), dismissTime)
	if err != nil {
		return 0
	}
	defer c.Close()
	if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) {
		return rpc.PeerOf(c)
	}
	return 0
}
