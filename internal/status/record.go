package status

import (
	"slices"
	"time"
)

// A Record is what a job leaves for its centre.
type Record struct {
	Job      string    `json:"job"`
	Restarts int       `json:"restarts"`
	User     string    `json:"user"`
	UID      uint32    `json:"uid"`
	Hosts    string    `json:"hosts"`
	Version  string    `json:"version"`
	Began    time.Time `json:"began"`
	Ended    time.Time `json:"ended"`
	// Storage is the total over Launches.
	Storage Storage `json:"storage"`
	// Errors has each reason for which the cache ended the job, and each error that ranks were given.
	Errors   []string         `json:"errors"`
	Launches []RecordedLaunch `json:"launches"`
}

// A RecordedLaunch is the job's own cache, or that of one `run` or `start`.
type RecordedLaunch struct {
	ID    string    `json:"id"`
	Began time.Time `json:"began"`
	// AsOf is when the Summary was gathered. Both are left out if it never was.
	AsOf time.Time `json:"as_of,omitzero"`
	*Summary
	// missed is how many nodes did not answer the last poll.
	missed int
}

// Poll takes totals that may have been gathered as the job's nodes were ending. So a node is down only if it has missed two polls.
func (l *RecordedLaunch) Poll(totals Summary, now time.Time) {
	missed := totals.Nodes - totals.Up
	if missed <= l.missed {
		l.Update(totals, now)
	}
	l.missed = missed
}

// Update takes newer totals. They lack the counts and errors of nodes that have died, so those never go down.
func (l *RecordedLaunch) Update(totals Summary, now time.Time) {
	if l.Summary != nil {
		if totals.Storage.Calls < l.Storage.Calls {
			totals.Storage = l.Storage
		}
		if totals.Ranks.ReadBytes < l.Ranks.ReadBytes {
			totals.Ranks = l.Ranks
		}
		for _, old := range l.Problems {
			if !slices.ContainsFunc(totals.Problems, func(p Problem) bool { return p.Failure == old.Failure }) {
				totals.Problems = append(totals.Problems, old)
			}
		}
		totals.Problems = first(totals.Problems, mostProblems)
	}
	l.Summary, l.AsOf = &totals, now
}

// End completes the record of a job that has ended.
func (r *Record) End(now time.Time) {
	r.Ended = now
	for _, l := range r.Launches {
		if l.Summary == nil {
			continue
		}
		add(&r.Storage, l.Storage)
		for _, p := range l.Problems {
			r.Errors = append(r.Errors, p.Reason)
		}
	}
}
