package status

import "time"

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
}

// Update takes newer totals. They lack the load on storage of a root that has died, so that never goes down.
func (l *RecordedLaunch) Update(totals Summary, now time.Time) {
	if l.Summary != nil && totals.Storage.Calls < l.Storage.Calls {
		totals.Storage = l.Storage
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
