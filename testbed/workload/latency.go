package workload

import (
	"math/bits"
	"time"
)

const (
	// stepBits gives each doubling of time four buckets, so a quantile is right within a quarter.
	stepBits = 2
	// buckets reaches 2^37 ns, which is over two minutes.
	buckets = 36 << stepBits
)

// Latencies is a histogram of how long calls took.
type Latencies struct {
	Count   int64          `json:"count"`
	Total   time.Duration  `json:"total_ns"`
	Buckets [buckets]int64 `json:"buckets"`
}

// Record counts one call.
func (l *Latencies) Record(took time.Duration) {
	// The bucket is a small floating-point number: a shift, and the bits that are left after it.
	shift := max(0, bits.Len64(uint64(took))-stepBits-1)
	l.Buckets[min(shift<<stepBits+int(took>>shift), buckets-1)]++
	l.Count++
	l.Total += took
}

// Add includes other in l.
func (l *Latencies) Add(other Latencies) {
	l.Count += other.Count
	l.Total += other.Total
	for i, n := range other.Buckets {
		l.Buckets[i] += n
	}
}

// Quantile returns a time that the share q of the calls did not exceed, or 0 if there were none.
func (l Latencies) Quantile(q float64) time.Duration {
	var seen int64
	for i, n := range l.Buckets {
		if seen += n; n > 0 && float64(seen) >= q*float64(l.Count) {
			shift := max(0, i>>stepBits-1)
			return time.Duration(i-shift<<stepBits+1) << shift
		}
	}
	return 0
}

// Calls has the latencies of a rank's calls, by kind.
type Calls struct {
	// Miss is an open that finds nothing, and Open any other.
	Miss Latencies `json:"miss,omitzero"`
	Open Latencies `json:"open,omitzero"`
	Read Latencies `json:"read,omitzero"`
}

// Add includes other in c.
func (c *Calls) Add(other Calls) {
	c.Miss.Add(other.Miss)
	c.Open.Add(other.Open)
	c.Read.Add(other.Read)
}
