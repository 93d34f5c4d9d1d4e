// Package handover takes a centre's prefix back from a launch that is over: on all of the job's hosts, or on none.
//
// The next use of the prefix gets another view, so no host may decide that alone. The job's listeners decide it by
// two-phase commit, which the listener on the launcher's host leads as the launch's steward:
//
//  1. Every host looks for a process that might use the view.
//  2. Every host makes new callers wait.
//  3. Every host looks again. No process can meet the view any more, so this look misses none.
//  4. The steward writes the decision down, and every host gives the prefix back.
//
// If any host objects or is silent, all let their callers go on, and the steward tries again later. A host that
// does not hear how a try has ended keeps its callers waiting, and asks the steward until it does.
// What a listener must know is in files, so that another can take its place.
package handover

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel.example/treecache/internal/job"
)

// A Tenancy is a launch that has the prefix.
type Tenancy struct {
	View
	// Hosts are all of the launch's, from the steward's.
	Hosts []Host
}

// A Host is one whose listener is at Address.
type Host struct{ Name, Address string }

// A View is what a host must know of a launch, to tell who might use it.
type View struct {
	// ID is the name of the launch's directory.
	ID string
	// Covered are the directories that it serves in place.
	Covered []string
	// Launcher is that process. On other hosts than the steward's it has no ID.
	Launcher process
	// Waiting are processes on this host that wait for the launch to end.
	Waiting []process
	// Step are processes on this host that wait for a try, and will only then start a step's tasks.
	Step []process
}

// An Objection is why the view must stay. The zero value is none.
type Objection struct {
	Host   Host
	Reason string
}

func (o Objection) String() string { return o.Host.Name + " " + o.Reason }

// A Conn carries values between two listeners.
type Conn interface {
	Send(value any) error
	Receive(value any, limit time.Duration) error
	Close() error
}

// A Request opens a Conn.
type Request struct {
	Try try
	// Below are the hosts that take part in it through this one.
	Below []Host
	// Age is how long ago the launcher started.
	Age time.Duration
	// AsksOutcome says that the caller only asks the steward how it has ended.
	AsksOutcome bool
}

// A try is one attempt at the decision.
type try struct {
	View
	Number  uint64
	Steward Host
}

// A Dialer connects to a host, which must pass r to Server.Serve.
type Dialer func(ctx context.Context, address string, r Request) (Conn, error)

// A prefix is what the steps of a try do on one host.
type prefix interface {
	// look returns an error if a process might use v.
	look(v View) error
	// hold makes new callers wait, until resume or giveBack.
	hold(v View) error
	resume(v View)
	giveBack(v View)
}

// A Server is one listener's part. It is safe for concurrent use.
type Server struct {
	dial   Dialer
	files  files
	prefix prefix
	// holding is locked from a hold until its outcome has been carried out.
	holding sync.Mutex
	steward steward
}

// Serve answers r.
func (s *Server) Serve(r Request, c Conn) {
	if r.AsksOutcome {
		_ = c.Send(s.outcomeOf(r.Try)) // or else the caller asks again
	} else {
		s.follow(r, c)
	}
}

// files is the directory in which a host's listeners keep what they must not forget.
type files string

const (
	// tenancyFile has the Tenancy that this host is the steward of, and heldFile the try for which it makes callers wait.
	tenancyFile, heldFile = "tenancy", "held"
	// overFile has a line for each launch that is to have the prefix no more.
	overFile = "over"
)

func (f files) path(name string) string { return filepath.Join(string(f), name) }

func (f files) keep(name string, value any) error {
	data, _ := json.Marshal(value) // never fails
	return job.ReplaceFile(f.path(name), name+"-", data)
}

// kept returns nil if there is no such file.
func kept[T any](f files, name string) *T {
	data, err := os.ReadFile(f.path(name))
	if err != nil {
		return nil
	}
	value := new(T)
	_ = json.Unmarshal(data, value) // keep wrote it whole
	return value
}

func (f files) forget(name string) { _ = os.Remove(f.path(name)) } // it may be gone

func (f files) markOver(id string) error {
	if f.isOver(id) {
		return nil
	}
	before, _ := os.ReadFile(f.path(overFile)) // this may be the first
	return job.ReplaceFile(f.path(overFile), overFile+"-", append(before, id+"\n"...))
}

func (f files) isOver(id string) bool {
	ids, _ := os.ReadFile(f.path(overFile)) // there may be none
	return slices.Contains(strings.Fields(string(ids)), id)
}
