// Package rpc is how a job's processes talk to its site helper, the only process that a centre's
// installation runs as root. It also has what both sides need: the messages, the trap and the watch.
package rpc

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	// Prefix is where a job sees its snapshot.
	Prefix = "/treecache"
	// Dir is a small file system that lasts as long as the job. Only root can write there.
	Dir = "/run/treecache/job"
	// Path is the site helper's socket, which only the job's user can open.
	Path = Dir + "/door"
	// JobFile holds the Job as JSON. Only the job's user can read it.
	JobFile = Dir + "/job.json"
	// UserDir belongs to the job's user, for sockets and small files.
	UserDir = Dir + "/user"
	// Covers has an empty file at the path of each directory that is cached in place, so that sbcast can ask for them from another machine.
	Covers = Dir + "/covers"
	// SourcePrefix and the job's ID are the source, in the mount table, of all that a site helper mounts.
	SourcePrefix = "treecache-job-"
)

// A State is a site helper's account of itself.
type State struct {
	Job
	// Owner is what the mount process that has the prefix gave to Take. It is empty while the prefix is free.
	Owner string
	// Held says that it is between Hold and Resume or GiveBack.
	Held bool
}

var (
	// ErrNoHelper means that no job of this user has this node to itself, or that its site helper has died.
	ErrNoHelper = errors.New("no job of yours holds " + Prefix + " on this host")
	// ErrTaken means that another mount process has the prefix.
	ErrTaken = errors.New("another cache has " + Prefix)
	// ErrBusy means that a process has a file, a mapping or its working directory under the prefix.
	ErrBusy = errors.New("a process still uses " + Prefix)
)

// HeldMark follows the owner in the answer to Ask, if that is Held.
const HeldMark = "\x00"

// Ask returns the state of this node's site helper.
func Ask() (State, error) {
	j, err := ReadJob()
	if err != nil {
		return State{}, err
	}
	answer, err := call(Message{Kind: KindAsk}, 0)
	owner, held := strings.CutSuffix(answer.Text, HeldMark)
	return State{j, owner, held}, err
}

// Take mounts a new FUSE connection on the prefix, and sends the calls that wait in the trap there.
// The owner names the cache, and is not empty.
//
// The prefix stays taken until GiveBack, even if the caller dies. Calls then wait, and end the job.
func Take(owner string) (*MountProcess, error) {
	answer, err := call(Message{Kind: KindTake, Text: owner}, mountProcessFiles)
	if err != nil {
		return nil, err
	}
	return mountProcessOf(answer.Files), nil
}

// Hold makes new calls on the prefix and its covers wait, or returns ErrBusy. Files that are open through a cover do not count as busy.
// Resume must follow any error.
func Hold(owner string) error {
	_, err := call(Message{Kind: KindHold, Text: owner}, 0)
	return err
}

// Resume undoes any Hold, and sends the calls that wait to the mount process.
func Resume(owner string) error {
	_, err := call(Message{Kind: KindResume, Text: owner}, 0)
	return err
}

// GiveBack frees a prefix that is held, and removes the covers. The mount process's connection ends when its last file is closed.
func GiveBack(owner string) error {
	_, err := call(Message{Kind: KindGiveBack, Text: owner}, 0)
	return err
}

// Cover shows cached, a directory under the prefix, in place of dir, until GiveBack. Both are opened with O_PATH.
func Cover(owner string, cached, dir *os.File) error {
	_, err := call(Message{Kind: KindCover, Text: owner, Files: []*os.File{cached, dir}}, 0)
	return err
}

// Beneath returns the directory that the cover at path hides, opened with O_PATH. Lookups that
// start there see storage, with all that is mounted below it, now or later.
func Beneath(path string) (*os.File, error) {
	answer, err := call(Message{Kind: KindBeneath, Text: path}, 1)
	if err != nil {
		return nil, err
	}
	return answer.Files[0], nil
}

// Postpone gives the calls that wait in the trap all of Patience again. It is for a cache that is starting.
func Postpone() error {
	_, err := call(Message{Kind: KindPostpone}, 0)
	return err
}

// Missing gives ENOENT to a thread that waits in the trap. The caller has found its file missing on storage.
func Missing(thread int) error {
	_, err := call(Message{Kind: KindMissing, Text: strconv.Itoa(thread)}, 0)
	return err
}

// Bypass says whether the trap leads this process's calls to storage, and does not hold them.
func Bypass(on bool) error {
	_, err := call(Message{Kind: KindBypass, Text: strconv.FormatBool(on)}, 0)
	return err
}

// EndJob puts "treecache: " and the reason in the job's output. It returns once the scheduler has
// cancelled the job or, failing that, the job's processes on this host have been killed.
func EndJob(reason string) error {
	j, err := ReadJob()
	if err != nil {
		return err
	}
	if _, err := call(Message{Kind: KindEnd, Text: oneLine(reason)}, 0); err != nil {
		j.End(reason, func(Ending) {})
	}
	return nil
}

// call makes one request, whose answer has so many files.
func call(request Message, files int) (Message, error) {
	c, err := net.DialUnix(Network, nil, &net.UnixAddr{Name: Path})
	if err != nil {
		return Message{}, fmt.Errorf("%w (%w)", ErrNoHelper, err)
	}
	defer c.Close()
	limit := Patience
	if request.Kind == KindEnd {
		limit = cancelTimeout + lateBeat
	}
	if err := errors.Join(c.SetDeadline(time.Now().Add(limit)), Send(c, request)); err != nil {
		return Message{}, fmt.Errorf("ask the job's holder: %w", err)
	}
	answer, err := Receive(c)
	switch {
	case err != nil:
		return answer, fmt.Errorf("the job's holder does not answer: %w", err)
	case answer.Kind == KindDone && len(answer.Files) == files:
		return answer, nil
	}
	answer.Close()
	for _, known := range []error{ErrTaken, ErrBusy} {
		if answer.Text == known.Error() {
			return Message{}, known
		}
	}
	return Message{}, errors.New(answer.Text)
}
