// Package check holds the record of a run against treecache's promises. It knows
// nothing of how the product works, and does no I/O but in Load.
package check

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"

	"kestrel.example/treecache/testbed/fault/record"
	"kestrel.example/treecache/testbed/fault/world"
	"kestrel.example/treecache/testbed/standin"
)

// A Promise is something that a run must show.
type Promise string

// The five promises, and the two rules about errors.
const (
	RightBytes    Promise = "1 right bytes"
	FewFetches    Promise = "2 at most 3 fetches"
	Deadline      Promise = "3 answer within 30 s"
	SameMiss      Promise = "4 same miss everywhere"
	NoWrites      Promise = "5 writes refused"
	NoFalseMiss   Promise = "no false ENOENT"
	NoErrorIfWell Promise = "no error on a healthy node"
)

// Promises lists them in order.
var Promises = []Promise{RightBytes, FewFetches, Deadline, SameMiss, NoWrites, NoFalseMiss, NoErrorIfWell}

const (
	maxFetches      = 3
	deadlineSeconds = 30
	// skewSeconds is how far apart the clocks that stamp a record may be.
	skewSeconds = 0.5
)

// Evidence is all that a run leaves.
type Evidence struct {
	World    *world.World
	Calls    []record.Call
	Timeline []record.Event
	Counts   standin.Counts
	// Overfull says that ranks read more than the caches hold, so that a refetch needs no fault.
	Overfull bool
	// Starved says that refetches overload storage, and may use up a file's fetches. That excuses EIO.
	Starved bool
}

// starvation stands for Starved among the faults that excuse errors.
const starvation record.Kind = "starved"

// A judge works through one run's evidence.
type judge struct {
	Evidence
	Report
	buf []byte
	// firstMiss is when each missing path was first answered with ENOENT.
	firstMiss map[string]record.Time
	// inodes and files hold the first pairing of each file with an inode number.
	inodes map[*world.Entry]uint64
	files  map[uint64]*world.Entry
}

// Run checks every call and count.
func Run(e Evidence) Report {
	j := &judge{
		Evidence: e, Report: newReport(e), firstMiss: map[string]record.Time{},
		inodes: map[*world.Entry]uint64{}, files: map[uint64]*world.Entry{},
	}
	for _, c := range e.Calls {
		if first, seen := j.firstMiss[c.Path]; c.Err == "ENOENT" && (!seen || c.End < first) {
			j.firstMiss[c.Path] = c.End
		}
	}
	for _, c := range e.Calls {
		j.judgeTime(c)
		if c.Err != record.Pending {
			j.judgeAnswer(c)
		}
	}
	j.judgeFetches()
	slices.SortStableFunc(j.Violations, func(a, b Violation) int { return cmp.Compare(a.Call.Start, b.Call.Start) })
	return j.Report
}

func (j *judge) broken(p Promise, c record.Call, format string, args ...any) {
	j.Violations = append(j.Violations, Violation{p, fmt.Sprintf(format, args...), c})
}

func (j *judge) judgeTime(c record.Call) {
	j.Checked[Deadline]++
	took := c.Longest - pausedDuring(j.Timeline, c)
	j.Slowest = max(j.Slowest, took)
	if took > j.SlowestHealthy && undisturbed(j.Timeline, c) {
		j.SlowestHealthy = took
	}
	if took > deadlineSeconds {
		j.broken(Deadline, c, "a system call took %.1f s or more", took)
	}
}

// subject returns the path that c is about, once symlinks are followed.
func (j *judge) subject(c record.Call) string {
	return j.World.Resolve(c.Path, c.Op != record.Readlink)
}

func (j *judge) judgeAnswer(c record.Call) {
	truth := j.World.Lookup(j.subject(c))
	j.Checked[NoErrorIfWell]++
	if truth != nil {
		j.Checked[NoFalseMiss]++
	}
	switch {
	case truth != nil && (c.Err == "ENOENT" || c.Err == "ENOTDIR"):
		j.broken(NoFalseMiss, c, "the path exists")
	case c.Op == record.Write:
		j.judgeWrite(c)
	case truth == nil:
		j.judgeMiss(c)
	default:
		j.Checked[RightBytes]++
		if wrong := j.differs(c, truth); wrong != "" {
			j.broken(RightBytes, c, "%s", wrong)
		}
		if c.Err != "" {
			j.judgeError(c)
		}
	}
}

func (j *judge) judgeWrite(c record.Call) {
	j.Checked[NoWrites]++
	switch c.Err {
	case "":
		j.broken(NoWrites, c, "the write was accepted")
	case "EROFS":
	default:
		j.judgeError(c)
	}
}

func (j *judge) judgeMiss(c record.Call) {
	j.Checked[SameMiss]++
	first, answered := j.firstMiss[c.Path]
	switch {
	case c.Err == "ENOENT":
	case c.Err == "":
		j.broken(SameMiss, c, "the path was missing at the snapshot, but was found")
	case answered && first+skewSeconds < c.Start && faultExcusing(j.Timeline, c) == "":
		j.broken(SameMiss, c, "the path was answered with ENOENT %.1f s earlier", c.Start-first)
	default:
		j.judgeError(c)
	}
}

func (j *judge) judgeError(c record.Call) {
	if kind := cmp.Or(j.changeExcusing(c), faultExcusing(j.Timeline, c), j.starvationExcusing(c)); kind != "" {
		j.Excused[kind]++
		return
	}
	j.broken(NoErrorIfWell, c, "no fault excuses the error")
}

// starvationExcusing excuses any file, since neither cause of the error shows in storage's counts.
func (j *judge) starvationExcusing(c record.Call) record.Kind {
	if j.Starved && (c.Err == "EIO" || c.Err == "EFAULT") {
		return starvation
	}
	return ""
}

// changeExcusing returns the change of storage after which c's answer cannot be proved, if any.
func (j *judge) changeExcusing(c record.Call) record.Kind {
	// A page fault has no way to say why it failed.
	if c.Err != "ESTALE" && c.Err != "EFAULT" {
		return ""
	}
	subject := j.subject(c)
	truth := j.World.Lookup(subject)
	for j.World.Lookup(path.Dir(subject)) == nil { // a walk ends at the first missing name
		subject = path.Dir(subject)
	}
	for _, e := range j.Timeline {
		if e.Kind.Harm() != record.Change || c.End < e.Start-skewSeconds {
			continue
		}
		renamed := e.Kind != record.Rewrite
		switch dir := path.Dir(e.Path); {
		case within(subject, e.Path), within(c.Path, e.Path),
			truth != nil && slices.Contains(truth.Paths, e.Path), // it is the same file
			renamed && subject == dir && c.Op == record.List,
			renamed && path.Dir(subject) == dir && truth == nil:
			return e.Kind
		}
	}
	return ""
}

func within(name, dir string) bool { return strings.HasPrefix(name+"/", dir+"/") }

// differs says how the answer in c differs from the truth, or returns "".
func (j *judge) differs(c record.Call, truth *world.Entry) string {
	switch {
	case c.Op == record.Read:
		return j.readDiffers(c, truth)
	case c.Err != "":
	case c.Op == record.List && c.Sum != record.SumOfNames(truth.Names):
		return fmt.Sprintf("its %d names are not storage's %d", c.Size, len(truth.Names))
	case c.Op == record.Stat && (c.Size != truth.Size || c.Mode != truth.Mode || c.ModTime != truth.ModTime.UnixNano()):
		return fmt.Sprintf("size %d, mode %o and time %d are not storage's", c.Size, c.Mode, c.ModTime)
	case c.Op == record.Stat:
		return j.inodeDiffers(c, truth)
	case c.Op == record.Readlink && (c.Sum != record.SumOf([]byte(truth.Target)) || c.Size != int64(len(truth.Target)) || c.Mode&syscall.S_IFMT != syscall.S_IFLNK):
		return fmt.Sprintf("it is not a symlink to %q of that size", truth.Target)
	}
	return ""
}

// inodeDiffers holds each file to one inode number of its own, under all its names and on all
// nodes.
func (j *judge) inodeDiffers(c record.Call, truth *world.Entry) string {
	if j.inodes[truth] == 0 && j.files[c.Ino] == nil {
		j.inodes[truth], j.files[c.Ino] = c.Ino, truth
	}
	switch links := max(1, len(truth.Paths)); {
	case c.Nlink != uint64(links):
		return fmt.Sprintf("it has %d links where storage has %d", c.Nlink, links)
	case j.files[c.Ino] != truth:
		return fmt.Sprintf("inode number %d is another file's, or not the one that this file has had", c.Ino)
	}
	return ""
}

func (j *judge) readDiffers(c record.Call, truth *world.Entry) string {
	j.buf = slices.Grow(j.buf[:0], int(c.Length))[:c.Length]
	n, _ := truth.ReadAt(j.buf, c.Offset)
	if c.Size > int64(n) || c.Size < int64(n) && c.Err == "" {
		return fmt.Sprintf("got %d bytes where storage has %d", c.Size, n)
	}
	if c.Size > 0 && c.Sum != record.SumOf(j.buf[:c.Size]) {
		return "the bytes are not storage's at the snapshot"
	}
	return ""
}

func (j *judge) judgeFetches() {
	limit := maxFetches
	if len(j.Timeline) == 0 && !j.Overfull {
		limit = 1
	}
	for what, counts := range map[string]map[string]int{
		"a byte of": j.Counts.Files, "the listing of": j.Counts.Listings, "the link": j.Counts.Links, "the missing path": j.Counts.Missing,
	} {
		for name, n := range counts {
			j.Checked[FewFetches]++
			j.MostFetches = max(j.MostFetches, n)
			if n > limit {
				j.broken(FewFetches, record.Call{}, "%s %q was fetched %d times, and the limit is %d", what, name, n, limit)
			}
		}
	}
}
