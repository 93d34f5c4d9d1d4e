package standin

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// Ops counts operations by kind.
type Ops struct {
	Total     int64 `json:"total"`
	Lookups   int64 `json:"lookups"`
	Stats     int64 `json:"stats"`
	Readlinks int64 `json:"readlinks"`
	Pages     int64 `json:"pages"`
	Reads     int64 `json:"reads"`
	Bytes     int64 `json:"bytes"`
}

// Counts is what a server has served. Paths are relative to its top, which is ".".
type Counts struct {
	Ops     Ops            `json:"ops"`
	Clients map[string]Ops `json:"clients"`
	// Refused counts requests turned down in the modes Fail and Away. They are in no other count.
	Refused int64 `json:"refused"`

	// MostFetches is the highest count in the four maps below, and MostFetched has it.
	MostFetches int    `json:"most_fetches"`
	MostFetched string `json:"most_fetched"`
	// Refetches counts the reads, pages, readlinks and misses that repeated an earlier one in any part.
	Refetches int64 `json:"refetches"`

	// Files has the most fetches of any one byte of each file.
	Files map[string]int `json:"files,omitempty"`
	// Listings has the most fetches of any one page of each directory.
	Listings map[string]int `json:"listings,omitempty"`
	// Links has the fetches of each symlink's target.
	Links map[string]int `json:"links,omitempty"`
	// Missing has the lookups of each path that was not there.
	Missing map[string]int `json:"missing,omitempty"`
}

// A span is the bytes or pages from start up to, but not including, end.
type span struct{ start, end int64 }

// A fetch is one served operation.
type fetch struct {
	verb verb
	path string
	// span is empty if the operation fetched nothing that promises count.
	span span
	// paid says that it adds only bytes to an earlier one.
	paid bool
}

type subject struct {
	verb verb
	path string
}

// A tally accumulates Counts.
type tally struct {
	mu      sync.Mutex // guards all below
	ops     Ops
	clients map[string]Ops
	refused int64
	spans   map[subject][]span
}

func (o *Ops) add(f fetch) {
	if f.verb == verbRead {
		o.Bytes += f.span.end - f.span.start
	}
	if f.paid {
		return
	}
	o.Total++
	switch f.verb {
	case verbLookup:
		o.Lookups++
	case verbStat:
		o.Stats++
	case verbReadlink:
		o.Readlinks++
	case verbPage:
		o.Pages++
	case verbRead:
		o.Reads++
	}
}

func (t *tally) add(client string, f fetch) {
	if client == Bystander {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.clients == nil {
		t.clients, t.spans = map[string]Ops{}, map[subject][]span{}
	}
	t.ops.add(f)
	ops := t.clients[client]
	ops.add(f)
	t.clients[client] = ops
	if f.span.end > f.span.start {
		s := subject{f.verb, f.path}
		t.spans[s] = append(t.spans[s], f.span)
	}
}

func (t *tally) refuse() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refused++
}

func (t *tally) sum() Ops {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.ops
}

// counts returns the counts so far, and starts afresh if reset is set.
func (t *tally) counts(reset bool) Counts {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := Counts{
		Ops: t.ops, Refused: t.refused, Clients: map[string]Ops{},
		Files: map[string]int{}, Listings: map[string]int{}, Links: map[string]int{}, Missing: map[string]int{},
	}
	maps.Copy(c.Clients, t.clients)
	byVerb := map[verb]map[string]int{verbRead: c.Files, verbPage: c.Listings, verbReadlink: c.Links, verbLookup: c.Missing}
	for s, spans := range t.spans {
		most, repeats := overlap(spans)
		byVerb[s.verb][s.path] = most
		c.Refetches += repeats
		if most > c.MostFetches || most == c.MostFetches && s.path < c.MostFetched {
			c.MostFetches, c.MostFetched = most, s.path
		}
	}
	if reset {
		t.ops, t.clients, t.refused, t.spans = Ops{}, nil, 0, nil
	}
	return c
}

// overlap returns the most spans that cover one point, and how many spans start inside another.
func overlap(spans []span) (most int, repeats int64) {
	type edge struct {
		at   int64
		step int
	}
	edges := make([]edge, 0, 2*len(spans))
	for _, s := range spans {
		edges = append(edges, edge{s.start, 1}, edge{s.end, -1})
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(cmp.Compare(a.at, b.at), a.step-b.step) })
	depth := 0
	for _, e := range edges {
		depth += e.step
		most = max(most, depth)
		if e.step > 0 && depth > 1 {
			repeats++
		}
	}
	return most, repeats
}
