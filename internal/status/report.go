package status

import (
	"fmt"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// A Report is the account of a job that has ended.
type Report struct {
	// Phases follow one another, from the start of the cache.
	Phases []Phase `json:"phases"`
	// Served says that ranks read through the cache, that they were not seen to read much
	// around it, and that nothing is Left.
	Served bool `json:"served"`
	Launch
	// Advice has a line for each change that would help.
	Advice string `json:"advice,omitempty"`
	// Snapshot is set if saved snapshots would help much.
	Snapshot SnapshotAdvice `json:"snapshot,omitzero"`
	// Changed holds files of the user's that have changed since the cache served them.
	Changed []string `json:"changed,omitempty"`
	Summary
}

// A Launch is what was settled about a job's software at its start.
type Launch struct {
	// Left is the software, outside the working directory, that was left on storage.
	Left []string `json:"left,omitempty"`
	// Cached is the software that the job serves. Ranks that go around it have used its own path, as a shell script does.
	Cached []string `json:"-"`
	// InPlace is what ranks see through the cache at its own path. Only other processes, such as mpirun, can go around that.
	InPlace []string `json:"-"`
	// WorkDir is where ranks start, and may write.
	WorkDir string `json:"-"`
}

// A Phase is a stretch of a job's time.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
}

// NewReport judges a job that has ended.
func NewReport(s Summary, phases []Phase, launch Launch) Report {
	served := s.used() && len(s.Ranks.Bypassed)+len(launch.Left) == 0
	return Report{Phases: phases, Served: served, Launch: launch, Advice: strings.Join(s.advice(launch), "\n"), Summary: s}
}

// used reports whether a rank is known to have used the mount. Bytes and lookups
// would not tell, since nodes read ahead of their ranks.
func (s Summary) used() bool { return s.Ranks.Used() }

func (s Summary) advice(launch Launch) (lines []string) {
	r := s.Ranks
	mendable := func(t Tree) bool { return !job.WithinAny(t.Dir, launch.InPlace) }
	if i := slices.IndexFunc(r.Bypassed, mendable); i >= 0 {
		lines = append(lines, launch.adviceOn(r.Bypassed[i]))
	} else if !s.used() && r.Uncounted == 0 {
		lines = append(lines, "if the ranks did start, nothing that they used was cached: name their software with --software, and put {treecache} before the path of their input")
	}
	if slices.ContainsFunc(r.Written, func(p string) bool { return !strings.Contains(p, "__pycache__") }) {
		lines = append(lines,
			"the cache is read-only: have ranks write by a relative or ordinary path and not through __file__, or elsewhere (TORCH_EXTENSIONS_DIR, JULIA_DEPOT_PATH, datasets.disable_caching() in Hugging Face), or cache only what they read",
			"if they make an index again that is saved beside their input, it goes by the input's own path: cache that with --in-place")
	}
	if r.Uncompiled > 0 {
		lines = append(lines, "run python -m compileall on the cached software once, so that ranks need not each compile it")
	}
	if s.rootLinkWasLimit() {
		lines = append(lines, fmt.Sprintf("input waited %.0f s for the root node's link: add --readers %d, so that several nodes read storage", s.Caches.RootLinkSeconds, min(s.Nodes, 16)))
	}
	return lines
}

// rootLinkWasLimit reports whether --readers would help. It does only with large files, of which nodes read different parts.
func (s Summary) rootLinkWasLimit() bool {
	inShards, inChunks := 2*s.Ranks.ReadBytes < s.Storage.Bytes*int64(s.Nodes), s.Storage.Bytes > s.Storage.Fetches*item.ChunkSize/2
	return s.Caches.RootLinkSeconds >= quickSeconds && inShards && inChunks
}

// adviceOn says how to cache a tree that ranks read straight from storage.
func (l Launch) adviceOn(t Tree) string {
	switch {
	case t.HasCode && !job.WithinAny(t.Dir, l.Cached) && !job.Holds(t.Dir, l.Cached...):
		return "add --software " + shellescape.Quote(t.Dir)
	case t.HasCode && !job.Within(l.WorkDir, t.Dir):
		return "add --in-place " + shellescape.Quote(t.Dir)
	default:
		return fmt.Sprintf("if ranks only read %q, add --in-place with it; or else read it as %s", t.Dir, shellescape.Quote("{treecache}"+t.Dir))
	}
}

// verdict says what the cache served. It cannot know all that ranks read around it, and so never claims the whole job.
func (r Report) verdict() string {
	claim := "was used"
	switch {
	case !r.used() && r.Ranks.Uncounted > 0:
		return "it is not known whether ranks read through the cache: " + count(r.Ranks.Uncounted, "node") + " gave no counts"
	case !r.used() && r.Up < r.Nodes:
		return "no rank read through the cache on the nodes that answered"
	case !r.used():
		return "the cache did NOT serve this job: ranks read no file through it"
	case len(r.Ranks.Bypassed) > 0:
		claim = "served only PART of this job"
	}
	return fmt.Sprintf("the cache %s: ranks got %s and %s (read-ahead included), for %s and %s to storage", claim,
		size(r.Ranks.ReadBytes), count(r.Ranks.Lookups, "lookup"), size(r.Storage.Bytes), count(r.Storage.Calls, "call"))
}

// String gives the report to a person, in a few lines at any size.
func (r Report) String() string {
	var out table
	fmt.Fprintln(&out, r.verdict())
	parts := []string{count(r.Nodes, "node")}
	for _, p := range r.Phases {
		parts = append(parts, fmt.Sprintf("%s %.2f s", p.Name, p.Seconds))
	}
	out.row("job", strings.Join(parts, ", "))
	if len(r.Left) > 0 {
		out.row("left", fmt.Sprintf("not cached, and not counted above: %q", first(r.Left, shownProblems)))
	}
	for _, tree := range r.Ranks.Bypassed {
		out.row("bypassed", fmt.Sprintf("ranks read %q straight from storage: samples of one node caught %s of %s", tree.Dir, count(tree.Files, "file"), size(tree.Bytes)))
	}
	out.row("python", unlessZero(r.Ranks.Uncompiled, count(r.Ranks.Uncompiled, "lookup")+" of .pyc files found none"))
	if written := r.Ranks.Written; len(written) > 0 {
		out.row("writes", fmt.Sprintf("at least %s refused, such as %q", count(r.Ranks.RefusedWrites, "write"), first(written, shownProblems)))
	}
	if len(r.Changed) > 0 {
		out.row("changed", fmt.Sprintf("ranks got the old version of what has since changed: %q", first(r.Changed, shownProblems)))
	}
	r.faultRows(&out)
	for line := range strings.Lines(r.Advice) {
		out.row("advice", strings.TrimSpace(line))
	}
	r.Snapshot.rows(&out)
	return out.String()
}
