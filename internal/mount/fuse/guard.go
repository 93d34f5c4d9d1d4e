package fuse

import (
	"cmp"
	"context"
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

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/imports"
	"kestrel.example/treecache/internal/view"
)

// A guard keeps an error from passing unnoticed. Programs swallow errors, so one that a rank
// gets fails the job. And Python, the dynamic loader and shells take any failed stat or open for
// "not there", and run the next match on their search path. No errno stops them. So a rank that
// cannot get code is killed before it has the error.
type guard struct {
	Options
	// logging keeps the many ranks of a failing node from flooding the job's output.
	logging rate.Sometimes
	// since is when the connection was taken over. An inherited request may have come later than it is counted from.
	since    time.Time
	stopTest stopTest
}

func newGuard(o Options) *guard {
	o.Ranks = cmp.Or(o.Ranks, &Ranks{Failed: func(error) {}})
	return &guard{
		Options: o, logging: rate.Sometimes{First: 20, Interval: 10 * time.Second},
		stopTest: stopTest{failures: map[caller]int{}, stoppedAt: map[caller]int{}},
	}
}

// failed is told that q is about to get err, which it must have by due.
func (g *guard) failed(q question, err error, due time.Time) {
	file := q.file()
	if errno(err) == syscall.EACCES && imports.IsZippedLibrary(file) || !q.isAwaited() {
		return
	}
	g.Counters.fail(file, err)
	if q.isRead() { // before it has its answer, and after the job has failed
		defer g.killIfPopulating(q, err)
	}
	if group, lacks := g.lacksGroupFor(q, err); lacks {
		err = fmt.Errorf("the cache lacks the job's group %d, in which this node's name service does not list the user: %w", group, err)
	} else if code := errno(err); code != syscall.EIO && code != syscall.ESTALE {
		return // storage would have said the same
	}
	own := g.identify(q.caller)
	if own.TakesPlainErrors {
		return
	}
	// A lookup can fail at a directory on the way to what is sought, or beyond a symlink.
	sought := ""
	if q.name != "" {
		sought = strings.TrimPrefix(strings.TrimPrefix(q.caller.askedPath(), g.Dir), job.ScriptsDir)
	}
	if strings.Contains(file+"/"+sought+"/", "/"+imports.CacheDir+"/") {
		return // Python then reads the source
	}
	// Any reader may be the job's: nothing marks a worker that came by ssh, or a script that gained the prefix by eval.
	why := fmt.Errorf("a rank could not read %q: %w", file, err)
	g.Ranks.fail(why)
	if own.Runs == "" { // a child with an environment of its own is still its rank's
		rank, _ := g.Ranks.enrolmentOf(g.Ranks.rankOf(q.caller.process()))
		own.Runs = rank.Runs
	}
	if o := g.Ranks.Oversight; o != nil && !o.isReported(own.Runs, why, time.Until(due)) {
		g.halt(q, why)
	}
	if (own.enrolled || g.Ranks.isRank(q.caller, own.start, g.Dir)) && q.seeksCode(g.Ranks.Software.with(own.Named), file, sought) {
		g.kill(q, fmt.Sprintf("could have taken the failure of %q for missing code", file), err)
	}
}

// lacksGroupFor reports whether err is a denial that q's caller might not have had from storage, and by which group.
// A centre's cache checks the job's groups as it starts, but sees none if only ssh has started the job's processes by then.
func (g *guard) lacksGroupFor(q question, err error) (group int, lacks bool) {
	if !g.Ranks.Everyone || errno(err) != syscall.EACCES {
		return 0, false
	}
	own, _ := unix.Getgroups() // never fails
	for _, group := range GroupsOf(int(q.caller)) {
		if node := q.inode.kept(); group != unix.Getgid() && !slices.Contains(own, group) && (node == nil || int(node.Entry().GID) == group) {
			return group, true
		}
	}
	return 0, false
}

// A profile is what is known of a caller.
type profile struct {
	Enrolment
	start Start
	// enrolled says that /proc shows nothing of it, but it is a rank.
	enrolled bool
}

func (g *guard) identify(c caller) profile {
	id := profile{start: c.start()}
	if id.Enrolment = id.start.Enrolment(g.Dir); len(id.start.Command) == 0 {
		id.Enrolment, id.enrolled = g.Ranks.enrolmentOf(c)
	} else if !c.showsEnviron() {
		named := id.Named
		id.Enrolment = g.Ranks.inheritedBy(c, g.Dir)
		id.Named = slices.Concat(named, id.Named)
	}
	return id
}

// halt keeps q's caller from going on after an error that no command will report. Its rank
// is killed too, which could ignore the loss of a child, so that the ranks' launcher fails.
func (g *guard) halt(q question, why error) {
	if endJob := g.Ranks.Oversight.EndJob; endJob != nil {
		endJob(why)
		return
	}
	program, foreign := g.programOf(q)
	if !foreign {
		return
	}
	reader := q.caller.process()
	victims := slices.DeleteFunc([]caller{g.Ranks.rankOf(reader), reader}, func(c caller) bool { return c == 0 })
	text := fmt.Sprintf("killed process %d (%q), since no `treecache run` can report its error: %v", reader, program, why)
	g.logging.Do(func() { slog.Error(text) })
	tell("treecache: "+text, victims...)
	for _, c := range append(victims, q.caller) {
		_ = unix.Kill(int(c), unix.SIGKILL) // it may have ended
	}
}

// file returns the path on storage that q is about.
func (q question) file() string {
	return strings.TrimPrefix(path.Join(q.inode.path(), q.name), job.ScriptsDir)
}

// isAwaited reports whether a program may get q's answer.
func (q question) isAwaited() bool {
	if q.isRead() && !q.direct {
		return !q.isReadAhead() && q.caller.mayAwaitReply()
	}
	return !q.caller.isKilled()
}

// markers are what a test runner seeks in each directory that it passes, only to learn what that is.
// So outside the software, one counts as code only if it is known to be there.
var markers = []string{"__init__.py", "pyvenv.cfg"}

// isListed reports whether q's file is known to exist.
func (q question) isListed() bool {
	_, listed := q.listed()
	return listed || q.name == "" // it has been looked up
}

// listed returns what its directory says of q's name. It does not wait for a listing.
func (q question) listed() (name item.Name, ok bool) {
	dir := q.inode.kept()
	if dir == nil {
		return name, false
	}
	ended, end := context.WithCancel(context.Background())
	end()
	names, _ := view.ModestList(ended, dir) // with no listing, nothing is known
	return names.Find(q.name)
}

// seeksCode reports whether q, about file, is for code. If it is a lookup, the call names sought, or hides it.
func (q question) seeksCode(software Software, file, sought string) bool {
	if q.isRead() { // of a file that was found, so only a loader would try another
		return (q.byExec || codeName.MatchString(file) || path.Ext(file) == ".zip") && !software.isInput(file)
	}
	if !path.IsAbs(sought) {
		sought = path.Join(file, afterName(sought, q.name))
	}
	sought = path.Clean(sought)
	isCode := func(p string) bool {
		return software.isCode(p) && (!slices.Contains(markers, path.Base(p)) || job.WithinAny(p, software.trees) || p == file && q.isListed())
	}
	return isCode(file) && !software.isInput(sought) || isCode(sought) && !software.isInput(file) ||
		q.name != "" && job.Holds(sought, software.trees...) || // it is on the way to the software
		q.name != "" && !software.isInput(sought) && q.mayTrySysPath(file, sought)
}

// dirEnding matches the extensions that name no type of file, as in model-1.2, model-2.dev0 and lib.linux-x86_64.
var dirEnding = regexp.MustCompile(`^$|^\.(dev|post|rc|v)?\d|[-_+]`)

// mayTrySysPath reports whether a lookup may be Python's, of a directory or archive that the program has put on sys.path.
func (q question) mayTrySysPath(file, sought string) bool {
	mayBeDir := dirEnding.MatchString(path.Ext(sought))
	if name, listed := q.listed(); listed && file == sought && name.Type != unix.DT_UNKNOWN && name.Type != unix.DT_LNK {
		mayBeDir = name.Type == unix.DT_DIR
	}
	program, _ := q.caller.program(q.arrived)
	return (mayBeDir || path.Ext(sought) == ".zip") && strings.HasPrefix(path.Base(program), "python") && q.caller.call().mayStat()
}

// afterName returns what follows name in a relative path.
func afterName(relative, name string) string {
	_, rest, _ := strings.Cut("/"+relative, "/"+name+"/")
	return rest
}

func (g *guard) programOf(q question) (path string, foreign bool) {
	return q.caller.program(slices.MaxFunc([]time.Time{q.arrived, g.since}, time.Time.Compare))
}

func (g *guard) kill(q question, risk string, err error) {
	if program, foreign := g.programOf(q); foreign {
		g.killCaller(q.caller, program, risk, err)
	}
}

func (g *guard) killCaller(c caller, program, risk string, err error) {
	g.logging.Do(func() {
		slog.Error(fmt.Sprintf("killed process %d (%q), which %s: %v", c, program, risk, err))
	})
	// The caller still waits for the answer. No signal but this one is sure to act before it goes on.
	_ = unix.Kill(int(c), unix.SIGKILL)
}
