package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"kestrel.example/treecache/testbed/fault/record"
	"kestrel.example/treecache/testbed/fault/world"
)

// Load reads a run's files: the stand-in's counts with their paths, the timeline
// ("" if there was no fault), and the ranks' records.
func Load(counts, timeline string, ranks []string) (e Evidence, err error) {
	text, err := os.ReadFile(counts)
	if err != nil {
		return e, err
	}
	if err := json.Unmarshal(text, &e.Counts); err != nil {
		return e, fmt.Errorf("%q is not a stand-in's counts: %w", counts, err)
	}
	if e.Counts.MostFetches > 0 && len(e.Counts.Files)+len(e.Counts.Listings) == 0 {
		return e, fmt.Errorf("%q has no paths: use `standin counts --paths`", counts)
	}
	if timeline != "" {
		if e.Timeline, err = record.ReadTimeline(timeline); err != nil {
			return e, err
		}
	}
	var spec world.Spec
	for _, file := range ranks {
		header, calls, err := record.ReadRank(file)
		if err != nil {
			return e, err
		}
		if len(calls) == 0 {
			continue
		}
		if len(e.Calls) > 0 && header.World != spec {
			return e, fmt.Errorf("%q is from another run: it has %+v, not %+v", file, header.World, spec)
		}
		spec, e.Calls = header.World, append(e.Calls, calls...)
	}
	if len(e.Calls) == 0 {
		return e, errors.New("no rank recorded a call")
	}
	e.World, err = world.New(spec)
	return e, err
}
