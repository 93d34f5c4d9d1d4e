package launch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/supervisor"
)

// A scheduler kills a job's caches with no warning, so they cannot be asked at its end. The listener
// of the job's first host therefore keeps a draft of the job's record up to date, and Tidy publishes it.

const (
	draftRecord = rpc.UserDir + "/record.json"
	mostErrors  = 100
	// noteTime bounds what the record can add to a launch.
	noteTime = 5 * time.Second
)

// A recorder keeps the draft. Its methods do nothing if it is nil, as it is on other hosts, and where the centre keeps no records.
type recorder struct {
	mu     sync.Mutex
	record status.Record
	// running gives the place in record.Launches of each cache that runs, by its directory.
	running map[string]int
}

func (s *server) newRecorder(version string) *recorder {
	if s.job.Records == "" || s.job.Host != s.firstHost() {
		return nil
	}
	r := &recorder{running: map[string]int{}, record: status.Record{
		Job: s.job.ID, Restarts: s.job.Restarts, User: os.Getenv("USER"), UID: s.job.UID, Hosts: s.job.Hosts,
		Version: version, Began: s.job.Began, Launches: []status.RecordedLaunch{}, Errors: []string{},
	}}
	if earlier, err := readDraft(); err == nil { // of a listener that has died
		r.record = earlier
	}
	return r
}

func (s site) firstHost() string { return s.hosts.Hosts[0].Name }

func readDraft() (r status.Record, err error) {
	text, err := os.ReadFile(draftRecord)
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	return r, err
}

func (r *recorder) change(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	text, _ := json.Marshal(r.record) // it holds nothing that JSON cannot
	if os.WriteFile(draftRecord+".new", text, 0o600) == nil {
		_ = os.Rename(draftRecord+".new", draftRecord) // no job fails for its record
	}
}

// follow adds the cache in dir to the record, and has its totals gathered until ctx ends.
func (r *recorder) follow(ctx context.Context, dir string, nodes int) {
	if r == nil {
		return
	}
	began := time.Now()
	r.change(func() {
		id := string(tagOf(dir))
		i := slices.IndexFunc(r.record.Launches, func(l status.RecordedLaunch) bool { return l.ID == id })
		if i < 0 {
			i, r.record.Launches = len(r.record.Launches), append(r.record.Launches, status.RecordedLaunch{ID: id, Began: began})
		}
		r.running[dir] = i
	})
	go func() {
		for {
			select {
			case <-time.After(max(time.Second+time.Duration(nodes)*time.Millisecond, min(time.Since(began)/20, time.Minute))):
				r.gather(ctx, (*status.RecordedLaunch).Poll)
			case <-ctx.Done():
				return
			}
		}
	}()
}

// forget is for a cache that has ended here.
func (r *recorder) forget(dir string) {
	if r != nil {
		r.change(func() { delete(r.running, dir) })
	}
}

// note adds a reason for which the job is being ended, unless that is empty, and gathers the totals of each running cache.
func (r *recorder) note(ctx context.Context, reason string) {
	if r == nil {
		return
	}
	r.change(func() {
		if known := r.record.Errors; reason != "" && len(known) < mostErrors && !slices.Contains(known, reason) {
			r.record.Errors = append(r.record.Errors, reason)
		}
	})
	r.gather(ctx, (*status.RecordedLaunch).Update)
}

func (r *recorder) gather(ctx context.Context, take func(*status.RecordedLaunch, status.Summary, time.Time)) {
	r.mu.Lock()
	running := maps.Clone(r.running)
	r.mu.Unlock()
	for dir, i := range running {
		if totals, err := supervisor.Summary(ctx, dir); err == nil {
			r.change(func() { take(&r.record.Launches[i], totals, time.Now()) })
		}
	}
}

// NoteInRecord brings the record of this host's job up to date, if it has one. A reason says why the job is being ended.
func NoteInRecord(ctx context.Context, reason string) {
	j, _ := rpc.ReadJob() // then there is no record
	s, err := newSite(j)
	if j.Records == "" || err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, noteTime)
	defer cancel()
	address := "localhost"
	if first := s.firstHost(); first != j.Host {
		address = cmp.Or(hosts.NodeAddresses(ctx, first)[first], first)
	}
	if c, err := s.Dial(ctx, address); err == nil {
		context.AfterFunc(ctx, func() { _ = c.Close() })
		_ = c.Call(request{Note: &note{reason}}, new(bool)) // no job fails for its record
	}
}

// publishRecord moves the draft, if this host has one, to the centre's directory.
// If the job caches that in place, it fails, and the site helper has it run again when the cover has gone.
func publishRecord() error {
	r, err := readDraft()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	j, jobErr := rpc.ReadJob()
	if err := cmp.Or(err, jobErr); err != nil {
		return err
	}
	if leadsIntoCache(j.Records) {
		return fmt.Errorf("%q is still cached in place", j.Records)
	}
	if os.Remove(draftRecord) != nil { // whoever removes it publishes it
		return nil //nolint:nilerr // another has
	}
	r.End(time.Now())
	file, err := os.CreateTemp(j.Records, j.ID+"-*.json") // other users write there too
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(r), file.Chmod(0o640), file.Close())
}
