package root

import (
	"bytes"
	"fmt"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/item"
)

// A store to a mapped page that is dirty already moves no stamp, so storage's proof cannot see it.
// The job then at least keeps to the bytes that it had first.

// recent is how long before the instant a file must have changed for that to be feared. Pages are
// written back within a minute, and the rest is for clocks that lag.
const recent = time.Hour

func digestOf(key item.Key) item.Key {
	n := note(fmt.Sprint("digest ", key.Kind, " ", key.Path))
	n.Index = key.Index
	return n
}

// sameAsFirst returns f's answer, or a refusal if an earlier fetch brought other bytes.
func (r *Root) sameAsFirst(f *fetch, answer item.Answer) (item.Answer, error) {
	file := f.base
	if !isRange(f.key) {
		file, _ = answer.Entry() // a listing is no file
	}
	if !file.IsFile() || len(answer.Body) == 0 || file.Ctime.Sec < max(r.Spec.Instant.Add(-recent).Unix(), 1) {
		return answer, nil
	}
	id, digest := r.id(digestOf(f.key)), xxh3.Hash128(answer.Body).Bytes()
	switch first, ok := r.Ledger.Get(id); {
	case !ok:
		return answer, r.Ledger.Put(id, digest[:8])
	case !bytes.Equal(first, digest[:8]):
		return (&item.Refusal{Errno: syscall.ESTALE, Reason: fmt.Sprintf("%q was changed after the job started, "+
			"most likely through a mapping; start the job when its writer has finished", f.key.Path)}).Answer(), nil
	}
	return answer, nil
}
