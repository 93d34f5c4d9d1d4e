// Package guard keeps an error from passing unnoticed. Programs swallow errors, so one that a rank
// gets fails the job. And Python, the dynamic loader and shells take any failed stat or open for
// "not there", and run the next match on their search path. No errno stops them. So a rank that
// cannot get code is killed before it has the error.
package guard

import (
	"cmp"
	"fmt"
	"log/slog"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/prefetch/imports"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A Guard sees each error of one mount before its caller does.
type Guard struct {
	// Dir is the mount point.
	Dir   string
	Ranks *Ranks
	count func(file string, err error)
	// logging keeps the many ranks of a failing node from flooding the job's output.
	logging rate.Sometimes
	// Since is when the connection was taken over. An inherited request may have come later than it is counted from.
	Since    time.Time
	stopTest stopTest
}

// New returns the guard of the mount on dir. Ranks may be nil. It calls count for each error that a program may get.
func New(dir string, ranks *Ranks, count func(file string, err error)) *Guard {
	return &Guard{
		Dir: dir, Ranks: cmp.Or(ranks, &Ranks{Failed: func(error) {}}), count: count,
		logging:  rate.Sometimes{First: 20, Interval: 10 * time.Second},
		stopTest: stopTest{failures: map[procfs.Thread]int{}, stoppedAt: map[procfs.Thread]int{}},
	}
}

// Failed is told that q is about to get err, which it must have by due.
func (g *Guard) Failed(q ask.Question, err error, due time.Time) {
	file := q.File()
	if ask.Errno(err) == syscall.EACCES && imports.IsZippedLibrary(file) || !isAwaited(q) {
		return
	}
	g.count(file, err)
	if q.IsRead() { // before it has its answer, and after the job has failed
		defer g.killIfPopulating(q, err)
	}
	if group, lacks := g.lacksGroupFor(q, err); lacks {
		err = fmt.Errorf("the cache lacks the job's group %d, in which this node's name service does not list the user: %w", group, err)
	} else if code := ask.Errno(err); code != syscall.EIO && code != syscall.ESTALE {
		return // storage would have said the same
	}
	own := g.identify(q.Caller)
	if own.TakesPlainErrors {
		return
	}
	// A lookup can fail at a directory on the way to what is sought, or beyond a symlink.
	sought := ""
	if q.Name != "" {
		sought = strings.TrimPrefix(strings.TrimPrefix(q.Caller.AskedPath(), g.Dir), job.ScriptsDir)
	}
	if strings.Contains(file+"/"+sought+"/", "/"+imports.CacheDir+"/") {
		return // Python then reads the source
	}
	// Any reader may be the job's: nothing marks a worker that came by ssh, or a script that gained the prefix by eval.
	why := fmt.Errorf("a rank could not read %q: %w", file, err)
	g.Ranks.fail(why)
	if own.Runs == "" { // a child with an environment of its own is still its rank's
		rank, _ := g.Ranks.enrolmentOf(g.Ranks.rankOf(q.Caller.Process()))
		own.Runs = rank.Runs
	}
	if o := g.Ranks.Oversight; o != nil && !o.isReported(own.Runs, why, time.Until(due)) {
		g.halt(q, why)
	}
	if (own.enrolled || g.Ranks.isRank(q.Caller, own.start, g.Dir)) && seeksCode(q, g.Ranks.Software.with(own.Named), file, sought) {
		g.kill(q, fmt.Sprintf("could have taken the failure of %q for missing code", file), err)
	} else if q.IsRead() && q.Caller.MayHaveBytesBefore(q.Off) { // which Linux would return in place of the error
		g.kill(q, fmt.Sprintf("would have had a part of %q and no error", file), err)
	}
}

// lacksGroupFor reports whether err is a denial that q's caller might not have had from storage, and by which group.
// A centre's cache checks the job's groups as it starts, but sees none if only ssh has started the job's processes by then.
func (g *Guard) lacksGroupFor(q ask.Question, err error) (group int, lacks bool) {
	if !g.Ranks.Everyone || ask.Errno(err) != syscall.EACCES {
		return 0, false
	}
	own, _ := unix.Getgroups() // never fails
	for _, group := range q.Caller.Groups() {
		if node := q.Inode.Kept(); group != unix.Getgid() && !slices.Contains(own, group) && (node == nil || int(node.Entry().GID) == group) {
			return group, true
		}
	}
	return 0, false
}

// A profile is what is known of a caller.
type profile struct {
	Enrolment
	start procfs.Start
	// enrolled says that /proc shows nothing of it, but it is a rank.
	enrolled bool
}

func (g *Guard) identify(c procfs.Thread) profile {
	id := profile{start: c.Start()}
	if id.Enrolment = EnrolmentOf(id.start, g.Dir); len(id.start.Command) == 0 {
		id.Enrolment, id.enrolled = g.Ranks.enrolmentOf(c)
	} else if !c.ShowsEnviron() {
		named := id.Named
		id.Enrolment = g.Ranks.inheritedBy(c, g.Dir)
		id.Named = slices.Concat(named, id.Named)
	}
	return id
}

// halt keeps q's caller from going on after an error that no command will report. Its rank
// is killed too, which could ignore the loss of a child, so that the ranks' launcher fails.
func (g *Guard) halt(q ask.Question, why error) {
	if endJob := g.Ranks.Oversight.EndJob; endJob != nil {
		endJob(why)
		return
	}
	program, foreign := g.programOf(q)
	if !foreign {
		return
	}
	reader := q.Caller.Process()
	victims := slices.DeleteFunc([]procfs.Thread{g.Ranks.rankOf(reader), reader}, func(c procfs.Thread) bool { return c == 0 })
	text := fmt.Sprintf("killed process %d (%q), since no `treecache run` can report its error: %v", reader, program, why)
	g.logging.Do(func() { slog.Error(text) })
	tell("treecache: "+text, victims...)
	for _, c := range append(victims, q.Caller) {
		_ = unix.Kill(int(c), unix.SIGKILL) // it may have ended
	}
}

// isAwaited reports whether a program may get q's answer.
func isAwaited(q ask.Question) bool {
	if q.IsRead() && !q.Direct {
		return !q.IsReadAhead() && q.Caller.MayAwaitPage(q.Inode.Number())
	}
	return !q.Caller.IsKilled()
}

// markers are what a test runner seeks in each directory that it passes, only to learn what that is.
// So outside the software, one counts as code only if it is known to be there.
var markers = []string{"__init__.py", "pyvenv.cfg"}

// seeksCode reports whether q, about file, is for code. If it is a lookup, the call names sought, or hides it.
func seeksCode(q ask.Question, software Software, file, sought string) bool {
	if q.IsRead() { // of a file that was found, so only a loader would try another
		return (q.ByExec || codeName.MatchString(file) || path.Ext(file) == ".zip") && !software.isInput(file)
	}
	if !path.IsAbs(sought) {
		sought = path.Join(file, afterName(sought, q.Name))
	}
	sought = path.Clean(sought)
	isCode := func(p string) bool {
		return software.isCode(p) && (!slices.Contains(markers, path.Base(p)) || software.Covers(p) || p == file && q.IsListed())
	}
	return isCode(file) && !software.isInput(sought) || isCode(sought) && !software.isInput(file) ||
		q.Name != "" && job.Holds(sought, software.trees...) || // it is on the way to the software
		q.Name != "" && !software.isInput(sought) && mayTrySysPath(q, file, sought)
}

// dirEnding matches the extensions that name no type of file, as in model-1.2, model-2.dev0 and lib.linux-x86_64.
var dirEnding = regexp.MustCompile(`^$|^\.(dev|post|rc|v)?\d|[-_+]`)

// mayTrySysPath reports whether a lookup may be Python's, of a directory or archive that the program has put on sys.path.
func mayTrySysPath(q ask.Question, file, sought string) bool {
	mayBeDir := dirEnding.MatchString(path.Ext(sought))
	if name, listed := q.Listed(); listed && file == sought && name.Type != unix.DT_UNKNOWN && name.Type != unix.DT_LNK {
		mayBeDir = name.Type == unix.DT_DIR
	}
	program, _ := q.Caller.Program(q.Arrived)
	return (mayBeDir || path.Ext(sought) == ".zip") && strings.HasPrefix(path.Base(program), "python") && q.Caller.Call().MayStat()
}

// afterName returns what follows name in a relative path.
func afterName(relative, name string) string {
	_, rest, _ := strings.Cut("/"+relative, "/"+name+"/")
	return rest
}

func (g *Guard) programOf(q ask.Question) (path string, foreign bool) {
	return q.Caller.Program(slices.MaxFunc([]time.Time{q.Arrived, g.Since}, time.Time.Compare))
}

func (g *Guard) kill(q ask.Question, risk string, err error) {
	if program, foreign := g.programOf(q); foreign {
		g.killCaller(q.Caller, program, risk, err)
	}
}

func (g *Guard) killCaller(c procfs.Thread, program, risk string, err error) {
	g.logging.Do(func() {
		slog.Error(fmt.Sprintf("killed process %d (%q), which %s: %v", c, program, risk, err))
	})
	// The caller still waits for the answer. No signal but this one is sure to act before it goes on.
	_ = unix.Kill(int(c), unix.SIGKILL)
}
