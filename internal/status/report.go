package status

import (
	"fmt"
	"slices"
	"strings"
)

// A Report is the account of a job that has ended.
type Report struct {
	// Phases follow one another, from the start of the cache.
	Phases []Phase `json:"phases"`
	// Served says that ranks read through the cache, and Advice is the one change
	// that would help most, if any would.
	Served bool   `json:"served"`
	Advice string `json:"advice,omitempty"`
	Summary
}

// A Phase is a stretch of a job's time.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
}

// NewReport judges a job that has ended.
func NewReport(j Job, phases []Phase) Report {
	s := Summarize(j)
	return Report{Phases: phases, Served: s.served(), Advice: s.advice(), Summary: s}
}

// served reports whether anything was read or listed through the cache.
func (s Summary) served() bool { return s.servedBytes() > 0 || s.Ranks.Listings > 0 }

// servedBytes is what reached ranks' kernels, on all nodes.
func (s Summary) servedBytes() int64 { return s.Ranks.ReadBytes + s.Ranks.UnpackedBytes }

// advice names the change that would spare storage most.
func (s Summary) advice() string {
	r := s.Ranks
	switch {
	case len(r.Bypassed) > 0 && r.Bypassed[0].HasCode:
		return fmt.Sprintf("add --software %q", r.Bypassed[0].Dir)
	case len(r.Bypassed) > 0:
		return fmt.Sprintf("if ranks only read %q, add --in-place with it; or else read it as %q", r.Bypassed[0].Dir, "{treecache}"+r.Bypassed[0].Dir)
	case !s.served():
		return "activate the environment before this command, or name it with --software; read input below {treecache}"
	case slices.ContainsFunc(r.Written, func(p string) bool { return !strings.Contains(p, "__pycache__") }):
		return "the cache is read-only: have ranks write elsewhere (HF_DATASETS_CACHE, TORCH_EXTENSIONS_DIR, JULIA_DEPOT_PATH), or cover only what they read"
	case r.Uncompiled > 0:
		return "run python -m compileall on the environment once, so that ranks need not each compile it"
	}
	return ""
}

// verdict says whether the cache served the job, and what that saved.
func (r Report) verdict() string {
	if !r.Served {
		return "the cache did NOT serve this job: ranks read no file through it"
	}
	part := "this job"
	// Only one node is sampled, so it is held against one node's share.
	if around := r.Ranks.Bypassed; len(around) > 0 && around[0].Bytes > r.servedBytes()/int64(r.Up) {
		part = "only a SMALL PART of this job"
	}
	return fmt.Sprintf("the cache served %s: ranks got %s and %s, for %s and %s to storage",
		part, size(r.servedBytes()), count(r.Ranks.Lookups, "lookup"), size(r.Storage.Bytes), count(r.Storage.Calls, "call"))
}

// String gives the report to a person, in a few lines at any size.
func (r Report) String() string {
	var out sheet
	fmt.Fprintln(&out, r.verdict())
	job := []string{count(r.Nodes, "node")}
	for _, p := range r.Phases {
		job = append(job, fmt.Sprintf("%s %.2f s", p.Name, p.Seconds))
	}
	out.row("job", strings.Join(job, ", "))
	out.row("unpacked", unlessZero(r.Ranks.UnpackedBytes, size(r.Ranks.UnpackedBytes)+" of saved snapshots, on all nodes together"))
	for _, tree := range r.Ranks.Bypassed {
		out.row("bypassed", fmt.Sprintf("ranks read %q straight from storage: files of %s on one node", tree.Dir, size(tree.Bytes)))
	}
	out.row("python", unlessZero(r.Ranks.Uncompiled, count(r.Ranks.Uncompiled, "lookup")+" of .pyc files found none"))
	if written := r.Ranks.Written; len(written) > 0 {
		out.row("writes", fmt.Sprintf("at least %s refused, such as %q", count(r.Ranks.RefusedWrites, "write"), first(written, shownProblems)))
	}
	r.trouble(&out)
	out.row("advice", r.Advice)
	return out.String()
}
