package item

import (
	"errors"
	"syscall"
)

// MaxMeta is the most bytes in an answer's Meta and Table: an Entry with the longest
// symlink target.
const MaxMeta = 4096 + 256

// An Answer is an item's value.
type Answer struct {
	// Errno, if not 0, is a refusal that holds for the whole job, such as
	// ENOENT, EACCES or ESTALE. Meta is then the reason in words. Passing
	// failures are never answers.
	Errno syscall.Errno
	Meta  []byte
	Body  []byte
	// Compressible asks the node that gets this answer from the root to compress it.
	Compressible bool
	// Hole says that Body is zeros which storage does not hold. Only the root knows.
	Hole bool
	// Last says that storage will not give the body again.
	Last bool
	// Table is empty unless Body is compressed, and has under 256 bytes. Package pack reads both.
	// Copies of one item may differ in this, but never in content.
	Table []byte
}

// A Refusal is the error for an answer whose Errno is set. It matches its
// Errno under errors.Is. Only a Refusal or ErrChanged may reach a rank as anything but EIO.
type Refusal struct {
	Errno  syscall.Errno
	Reason string
}

// ErrMissing is the refusal for a name that is not in its directory.
var ErrMissing = &Refusal{Errno: syscall.ENOENT}

// ErrCostlyGuess is the failure of a KindGuess item. The kernel then asks for each page that it needs.
var ErrCostlyGuess = errors.New("the kernel's read-ahead is not worth another fetch from storage")

// ErrSpent is in the failure of an item that has no fetch left.
var ErrSpent = errors.New("no node has it any more")

// ErrOutOfReach is in the failure of an item that has no fetch left, but that a silent node may still have. It is worth asking again.
var ErrOutOfReach = errors.New("only a silent node may still have it")

// ErrChanged is in the failure of an item that has changed on storage, but that a silent node may still have. Ranks get ESTALE for it.
var ErrChanged = errors.New("storage no longer has it, and a silent node may")

// IsRefusal reports whether err is the snapshot's answer, and not a passing failure.
func IsRefusal(err error) bool {
	_, ok := errors.AsType[*Refusal](err)
	return ok
}

func (r *Refusal) Error() string {
	if r.Reason == "" {
		return r.Errno.Error()
	}
	return r.Reason
}

func (r *Refusal) Unwrap() error { return r.Errno }

// Answer returns the answer that carries r.
func (r *Refusal) Answer() Answer {
	return Answer{Errno: r.Errno, Meta: []byte(r.Reason[:min(len(r.Reason), MaxMeta)])}
}

// Err returns a's *Refusal, or nil if a is no refusal.
func (a Answer) Err() error {
	if a.Errno == 0 {
		return nil
	}
	return &Refusal{a.Errno, string(a.Meta)}
}
