package job

// A Quota is what a launch has learnt, before its ranks started, of the user's quota where the launch memory lies.
type Quota struct {
	State QuotaState
	// Free is how many bytes were free, if the state is QuotaKnown.
	Free int64
}

// A QuotaState says whether a launch memory may be added to.
type QuotaState uint8

// The states of a quota.
// The states of a Quota.
const (
	QuotaNone   QuotaState = iota // only the memory's size bounds it
	QuotaKnown                    // so does Free
	QuotaHidden                   // it may not, since storage does not tell
)
