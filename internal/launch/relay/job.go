package relay

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"net"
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
//
// A source that takes the connection and says nothing may only be slow, which is for the launcher's
// timeout to judge. So only other failures use up r.patience, and no pause of this host's does.
func (r *Relay) Open(ctx context.Context, p Parcel) ([]byte, error) {
	const step = 20 * time.Millisecond
	var failing, waiting time.Duration
	failures := make([]error, len(r.sources))
	for try := 0; ; try++ {
		description, err := p.cipher().Open(nil, nil, p.Sealed, nil)
		if err == nil {
			r.sealed = p.Sealed
			close(r.hasJob)
			return description, nil
		}
		if len(r.sources) == 0 || ctx.Err() != nil || failing > r.patience || waiting > longestWait {
			return nil, fmt.Errorf("no other host sent the job's description in %d tries: %w", try, cmp.Or(ctx.Err(), errors.Join(failures...), err))
		}
		i, pause := try%len(r.sources), min(time.Duration(try/len(r.sources))*step, answerTime)
		time.Sleep(pause)
		asked := time.Now()
		var connected net.Addr
		p.Sealed, connected, err = r.ask(ctx, r.sources[i], askJob, p.Size)
		failures[i] = fmt.Errorf("%s: %w", r.sources[i], cmp.Or(err, errors.New("it sent something else")))
		if took := min(time.Since(asked), answerTime); connected != nil && took > answerTime/2 {
			waiting += pause + took
		} else {
			failing += pause + took
		}
	}
}
