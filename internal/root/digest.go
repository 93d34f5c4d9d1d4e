package root

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
)

// A store to a mapped page that is dirty already moves no stamp, so storage's validation cannot see it.
// The job then at least keeps to the bytes that it had first: the ledger has digests of each range's first fetch.

const (
	// fresh is how long before the instant a file must have changed for that to be feared, since pages are written
	// back within a minute. Each of its pages has a digest, so that a piece can be checked against its chunk.
	fresh = 2 * time.Minute
	// recent allows for clocks that lag. A range of such a file has only one digest, which takes far less room.
	recent     = time.Hour
	digestSize = 4
)

func digestsOf(key item.Key) item.Key {
	n := note(fmt.Sprint("digest ", key.Kind, " ", key.Path))
	n.Index = key.Index
	return n
}

// grain returns the most bytes of file that one digest covers, or 0 if it needs none.
func (r *Root) grain(file item.Entry) int64 {
	changedWithin := func(d time.Duration) bool { return file.Ctime.Sec >= max(r.Spec.Instant.Add(-d).Unix(), 1) }
	switch {
	case changedWithin(fresh):
		return item.MinPiece
	case changedWithin(recent):
		return item.ChunkSize
	}
	return 0
}

// digests returns one for each grain of body.
func digests(body []byte, grain int64) (sums []byte) {
	for part := range slices.Chunk(body, int(grain)) {
		sums = binary.LittleEndian.AppendUint32(sums, uint32(xxh3.Hash(part)))
	}
	return sums
}

// sameAsFirst returns f's answer, or a refusal if an earlier fetch brought other bytes.
func (r *Root) sameAsFirst(f *fetch, answer item.Answer) (item.Answer, error) {
	key, file := f.key, f.base
	if !isRange(key) {
		key = item.ChunkOf(key.Path, 0)
		file, _ = answer.Entry() // a listing is no file
	}
	grain := r.grain(file)
	if !file.IsFile() || len(answer.Body) == 0 || grain == 0 {
		return answer, nil
	}
	// They are recorded first, so that of two fetches that overlap, the later finds the other's.
	sums := digests(answer.Body, grain)
	first, err := r.firstDigests(f, r.id(digestsOf(key)), sums)
	if err != nil {
		return answer, err
	}
	others := key.Around()
	if r.hasPieces(key) {
		others = append(others, piecesIn(key)...)
	}
	differs := func(other item.Key) bool {
		theirs, _ := r.Ledger.Get(r.id(digestsOf(other)))
		return contradict(theirs, other, answer.Body, key, grain)
	}
	switch {
	case !bytes.Equal(first, sums) || slices.ContainsFunc(others, differs):
		return (&item.Refusal{Errno: syscall.ESTALE, Reason: fmt.Sprintf("%q was changed after the job started, "+
			"most likely through a mapping; start the job when its writer has finished", key.Path)}).Answer(), nil
	case !r.Ledger.Leading(): // so the ledger may have shown none
		return answer, ledger.ErrNotLeader
	}
	return answer, nil
}

// firstDigests returns what the ledger has under id, or else records sums. They are committed before any rank
// has the bytes, unless those have no fetch left, and so must not be lost with the root's majority.
func (r *Root) firstDigests(f *fetch, id item.ID, sums []byte) ([]byte, error) {
	if first, ok := r.Ledger.Get(id); ok {
		return first, nil
	}
	if r.left(f.key) <= 0 {
		return sums, r.Ledger.Put(id, sums)
	}
	return r.Ledger.Publish(r.ctx, id, sums)
}

// piecesIn returns every smaller piece of a range.
func piecesIn(key item.Key) []item.Key {
	pieces := key.Halves()
	for i := 0; i < len(pieces); i++ {
		pieces = append(pieces, pieces[i].Halves()...)
	}
	return pieces
}

// contradict reports whether those of other's digests that lie wholly within key differ from key's body.
func contradict(sums []byte, other item.Key, body []byte, key item.Key, grain int64) bool {
	at, covered := other.Range()
	start, length := key.Range()
	covered = min(covered, grain)
	for sum := range slices.Chunk(sums, digestSize) {
		from, size := at-start, int64(len(body))
		if covered <= length && from >= 0 && from < size && !bytes.Equal(sum, digests(body[from:min(from+covered, size)], grain)) {
			return true
		}
		at += covered
	}
	return false
}
