package relay

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"time"

	"kestrel.example/treecache/internal/job"
)

// A Parcel is the job's description on its way. Every host is told its Key and Size, and only seeds the rest.
type Parcel struct {
	Key    job.Key
	Size   int
	Sealed []byte `json:",omitempty"`
}

// Seal returns a parcel of description.
func Seal(description []byte) Parcel {
	p := Parcel{Key: job.NewKey()}
	p.Sealed = p.cipher().Seal(nil, nil, description, nil)
	p.Size = len(p.Sealed)
	return p
}

func (p Parcel) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(p.Key[:]) // neither fails with a key of this size
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// Open returns the description in p, which it fetches if need be, and from then on serves. Call it once.
func (r *Relay) Open(ctx context.Context, p Parcel) ([]byte, error) {
	const pause = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var failure error
	for try := 0; ; try++ {
		description, err := p.cipher().Open(nil, nil, p.Sealed, nil)
		if err == nil {
			r.sealed = p.Sealed
			close(r.hasJob)
			return description, nil
		}
		if len(r.sources) == 0 || ctx.Err() != nil {
			return nil, fmt.Errorf("no other host sent the job's description: %w", errors.Join(failure, ctx.Err()))
		}
		time.Sleep(time.Duration(try/len(r.sources)) * pause)
		p.Sealed, _, failure = r.ask(ctx, r.sources[try%len(r.sources)], askJob, p.Size)
	}
}
