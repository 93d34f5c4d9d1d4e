package item

import "kestrel.example/treecache/internal/item/wire"

// An Opening is the answer to Open.
type Opening struct {
	// Earlier is what an earlier launch fetched, in order.
	Earlier []Key
	// Held says that ranks must wait for Start. Input is about how many bytes they are held for, and Room
	// how many of software the job's caches can keep beside those.
	Held        bool
	Input, Room int64
}

// Answer encodes o.
func (o Opening) Answer() Answer {
	return Answer{Meta: wire.Writer(nil).Bool(o.Held).Uint(uint64(o.Input)).Uint(uint64(o.Room)), Body: PackOrder(o.Earlier)}
}

// Opening decodes a, or returns its refusal.
func (a Answer) Opening() (Opening, error) {
	if err := a.Err(); err != nil {
		return Opening{}, err
	}
	r := wire.NewReader(a.Meta)
	return Opening{Earlier: UnpackOrder(a.Body), Held: r.Bool(), Input: int64(r.Uint()), Room: int64(r.Uint())}, r.Close()
}
