package item

import "context"

// An Urgency says how soon an item is needed. Lower values are served first.
type Urgency uint8

// The urgencies.
const (
	Demand Urgency = iota // a rank is waiting
	Ahead                 // a rank will probably ask soon; never takes an item's last fetch
	Idle                  // a rank may ask some time; never takes a second fetch
	Urgencies
)

type urgencyKey struct{}

// WithUrgency returns a context whose reads have urgency u.
func WithUrgency(ctx context.Context, u Urgency) context.Context {
	return context.WithValue(ctx, urgencyKey{}, u)
}

// UrgencyOf returns the urgency of ctx's reads, which is Demand unless it was set.
func UrgencyOf(ctx context.Context) Urgency {
	u, _ := ctx.Value(urgencyKey{}).(Urgency)
	return u
}
