// Package doctor checks that a machine has what treecache needs, by trying each
// thing as the present user.
package doctor

import (
	"fmt"
	"time"
)

// A Verdict says how much a finding matters.
type Verdict string

// A warning limits what can be done, and a failure stops every job.
const (
	OK      Verdict = "ok"
	Warning Verdict = "warning"
	Failure Verdict = "FAILED"
)

// A Finding is the result of one check.
type Finding struct {
	Topic   string
	Verdict Verdict
	Detail  string
	// Remedy is empty if all is well.
	Remedy string
}

func (f Finding) String() string {
	text := fmt.Sprintf("%-8s %-16s %s", f.Verdict, f.Topic, f.Detail)
	if f.Remedy != "" {
		text += fmt.Sprintf("\n%25s %s", "remedy:", f.Remedy)
	}
	return text
}

// Options says what a job would use.
type Options struct {
	// TmpDir holds the cache and the mount.
	TmpDir string
	// Storage is a directory on shared storage that the user can write in.
	Storage string
	Skew    time.Duration
	Port    int
	// CacheSize and CacheMemory are 0, and Interface is "", unless a default has been set.
	CacheSize, CacheMemory int64
	Interface              string
}

// Examine runs every check.
func Examine(o Options) []Finding {
	findings := []Finding{checkFUSE(o.TmpDir), checkNamespaces(), checkSpace(o), checkClock(o.Storage, o.Skew), checkPorts(o.Port)}
	if o.Interface != "" {
		findings = append(findings, checkInterface(o.Interface))
	}
	return findings
}

// A Topic makes findings.
type Topic string

// OK says that all is well.
func (t Topic) OK(format string, args ...any) Finding {
	return Finding{string(t), OK, fmt.Sprintf(format, args...), ""}
}

// Warn names a problem that limits what can be done.
func (t Topic) Warn(problem any, remedy string) Finding {
	return Finding{string(t), Warning, fmt.Sprint(problem), remedy}
}

// Fail names a problem that must be mended.
func (t Topic) Fail(problem any, remedy string) Finding {
	return Finding{string(t), Failure, fmt.Sprint(problem), remedy}
}
