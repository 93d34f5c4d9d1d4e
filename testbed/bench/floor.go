package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kestrel.example/treecache/testbed/workload"
)

// A Limit is the least time that one resource allows, if all else is free.
type Limit struct {
	Name string        `json:"name"`
	Time time.Duration `json:"time_ns"`
}

// Capacity is what a floor found of the machines. Either part may be absent.
type Capacity struct {
	Links *Links `json:"links,omitempty"`
	// Warm is the slowest rank's time on a local copy in the page cache.
	Warm time.Duration `json:"warm_ns,omitempty"`
}

// A floor has what is needed to work out any method's limit, for one shape of job.
type floor struct {
	Capacity
	demand workload.Demand
}

// asFloor returns the launch that measures the limits of l.
func (l Launch) asFloor() Launch {
	l.Method = Floor
	return l
}

// warmRun returns the launch by which a floor times ranks alone. Input is too large to
// copy, and is limited by links and storage.
func (l Launch) warmRun() (Launch, bool) {
	l.Method = Warm
	return l, l.Work.IsSoftware() && !l.Work.IsWholeLaunch()
}

// measureFloor reports the limit of a first launch, and keeps the floor for the launches that follow.
func (s *session) measureFloor(ctx context.Context) (err error) {
	var f floor
	r := s.newReport(0)
	if len(s.Hosts) > 1 {
		f.Links, err = s.measureLinks(ctx)
	}
	if launch, ok := s.warmRun(); ok {
		warm := &session{collector: s.collector, Launch: launch, topics: s.topics}
		err = cmp.Or(warm.hold(ctx), err)
		if len(warm.reports) > 0 {
			f.Warm, r.Healthy = warm.reports[0].Slowest, warm.reports[0].Healthy
		}
	}
	if err != nil {
		return err
	}
	if f.demand, err = s.demand(r.Healthy); err != nil {
		return err
	}
	s.floors[s.Launch] = f
	r.Slowest, r.Storage.Total, r.Capacity = f.limit(s.Config, Live).Time, f.demand.Ops, &f.Capacity
	s.reports = []Report{r}
	return nil
}

func (s *session) demand(warm workload.Result) (workload.Demand, error) {
	if !s.Work.IsImport() {
		return s.Work.Demand(len(s.Hosts), s.Nodes*s.Ranks)
	}
	// Each file that Python loads needs at least a lookup, a read and a proof.
	files := int64(warm.Files / s.Work.Ranks)
	return workload.Demand{Ops: 3 * files, Remembered: files}, nil
}

// limit returns the tightest limit of a method.
func (f floor) limit(c *Config, method Method) Limit {
	d := f.demand
	ops, fromStorage := d.Packed, d.Sent
	switch method {
	case Live, Ordered, Direct, Ring, Floor:
		ops, fromStorage = d.Ops, d.Bytes
	case Remembered:
		ops = d.Remembered
	case Warm:
		return Limit{"warm", f.Warm}
	}
	limits := []Limit{{"warm", f.Warm}}
	add := func(name string, amount, rate int64) {
		if rate > 0 {
			limits = append(limits, Limit{name, time.Duration(float64(amount) / float64(rate) * float64(time.Second))})
		}
	}
	add("storage", ops, int64(c.StorageOps-c.StorageBackground))
	add("link", d.Received, c.LinkBits/8)
	if f.Links != nil {
		add("uplinks", d.Received, f.Links.meanUp())
		add("downlink", d.Received, slices.Min(f.Links.Down))
	}
	if f.Links != nil && (c.oneJob(method) || method == Floor) {
		// What the root's own ranks alone read need not leave it.
		add("root-link", max(d.Received, d.Sent-d.Received), f.Links.Root)
		if !c.Compute {
			add("storage-link", fromStorage, f.Links.Storage)
		}
	}
	return slices.MaxFunc(limits, func(a, b Limit) int { return cmp.Compare(a.Time, b.Time) })
}

// withCopies returns what the root's link needs for all that the job reads, if that link is the limit.
func (f floor) withCopies(l Limit) time.Duration {
	if l.Name != "root-link" {
		return 0
	}
	return time.Duration(float64(f.demand.Sent) / float64(f.Links.Root) * float64(time.Second))
}
