package launch

import (
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/job"
)

// An overseer is an agent's supervisor.Overseer. It finds out whether any run will fail for an error on its host.
type overseer struct {
	launcher *contact
	// local has the runs on this host, unless the launcher is here too.
	local runBook
	// mayDoubt says that only wrapped ranks see what is in place.
	mayDoubt bool
	// awaited is set by awaitsWord. The job then fails for any error here, even if this host is cut off.
	awaited atomic.Bool
	batch   atomic.Pointer[batchJob]
	ending  sync.Once

	mu sync.Mutex // guards the rest
	// failing has the launcher's last word on each run that it has spoken of: willFail or isClosedTo.
	failing map[job.RunID]bool
	// told is when the launcher was last sent an error of each set of runs.
	told map[job.Runs]time.Time
	// blames counts those messages, and latest has the last few.
	blames int
	latest []string
	// These are the numbers of the last check that it has answered, asked for, and heard the end of. The last had that gap.
	answered, wanted, checked int
	gap                       string
}

func newOverseer(launcher *contact) *overseer {
	return &overseer{launcher: launcher, failing: map[job.RunID]bool{}, told: map[job.Runs]time.Time{}}
}

// newsSocket, in an agent's directory, gives its latest errors and a checked message, and disturbs nothing.
const newsSocket = "news.socket"

// newsWord has Rejoin go there.
const newsWord word = "news"

func (o *overseer) open() error {
	listener, err := job.ListenIn(o.launcher.dir, newsSocket)
	if err != nil {
		return err
	}
	go func() {
		for asker, err := listener.Accept(); err == nil; asker, err = listener.Accept() {
			o.mu.Lock()
			news := strings.Join(o.latest, "")
			o.mu.Unlock()
			_, _ = io.WriteString(asker, news+o.launcher.line(checked, "0 "+o.launcher.trouble())) // or else the host counts as lost
			_ = asker.Close()
		}
	}()
	return serveRuns(o.launcher.dir, &o.local, o.beginRun)
}

func copyNews(dir string, output io.Writer) error {
	agent, err := job.DialIn(dir, newsSocket)
	if err == nil {
		defer agent.Close()
		_, err = io.Copy(output, agent)
	}
	return err
}

// beginRun signs a run in with the launcher too, if it launches ranks. The others, such as the many tasks of a farm, only share its checks.
func (o *overseer) beginRun(id job.RunID, launches bool) (end func()) {
	if !launches {
		return func() { o.awaitCheck(id) }
	}
	o.launcher.say(runBegan, string(id))
	return func() {
		o.launcher.say(runEnding, string(id))
		if !awakeWithin(runPatience, func() bool { failing, closed := o.wordOn(id); return !failing && closed }) {
			o.local.fail(jobFailed+o.launcher.host+" has no word from the machine that started the cache", id)
		}
	}
}

// awaitCheck fails a run that has just ended, if the launcher finds a gap on any host. A launcher that is silent counts as down.
//
// The next check that this agent hears of may have begun before now. But that one waits for its answer, so the one after it has not.
func (o *overseer) awaitCheck(id job.RunID) {
	o.mu.Lock()
	number := o.answered + 2
	isNew := number > o.wanted
	o.wanted = number
	o.mu.Unlock()
	if isNew {
		o.launcher.say(wantsCheck, strconv.Itoa(number))
	}
	var gap string
	awakeWithin(runPatience, func() bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		gap = o.gap
		return gap != "" || o.checked >= number || o.launcher.alone.Err() != nil
	})
	if gap != "" {
		o.local.fail(gap, id)
	}
}

// wordOn reports whether the launcher will fail any of the runs, and whether it is sure to fail none.
func (o *overseer) wordOn(ids ...job.RunID) (anyFailing, allClosed bool) {
	if o.launcher.alone.Err() != nil {
		return false, true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	allClosed = true
	for _, id := range ids {
		failing, known := o.failing[id]
		anyFailing, allClosed = anyFailing || failing, allClosed && known && !failing
	}
	return anyFailing, allClosed
}

// hear acts on a line of the bulletin.
func (o *overseer) hear(line string) {
	switch t, subject, text := parseTopic(line); t {
	case willFail, isClosedTo:
		if text != "" {
			o.local.fail(text, job.RunID(subject))
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		o.failing[job.RunID(subject)] = t == willFail
	case awaitsWord:
		others, ok := new(big.Int).SetString(subject, big.MaxBase)
		if h := o.launcher.nodes.Load(); h != nil && ok && others.Bit(h.Nodes[0].Node) == 0 {
			o.awaited.Store(true)
		}
	case endsJob:
		if j := new(batchJob); json.Unmarshal([]byte(text), j) == nil {
			o.batch.Store(j)
		}
	case checkUp:
		o.mu.Lock()
		o.answered, _ = strconv.Atoi(subject) // the launcher has written it
		o.mu.Unlock()
		o.launcher.say(checked, subject+" "+o.launcher.trouble())
	case checkedAll:
		o.mu.Lock()
		defer o.mu.Unlock()
		o.checked, o.gap = o.answered, text
	case askStorage:
		if h := o.launcher.nodes.Load(); h != nil && subject == o.launcher.host {
			h.AskStorage()
		}
	}
}

func (o *overseer) Blame(runs job.Runs, why error) (isReported func(time.Duration) bool) {
	failure := strings.ReplaceAll(why.Error(), "\n", "; ")
	here, others := o.local.failAll(o.launcher.host+": "+failure, runs.IDs()...)
	o.tell(job.RunsOf(others...), failure)
	others = append(others, launchersRun)
	return func(patience time.Duration) (reported bool) {
		awakeWithin(patience, func() (closed bool) {
			reported, closed = o.wordOn(others...)
			// A launcher that has said to stop waits for this agent's end, and fails for all that it hears.
			reported = reported || len(here) > 0 || o.awaited.Load() && o.launcher.alone.Err() == nil || o.launcher.stopped.Err() != nil
			return reported || closed
		})
		if h := o.launcher.nodes.Load(); !reported && h != nil && !h.Nodes[0].Spec.SitePrefix {
			o.endBatchJob(failure)
		}
		return reported
	}
}

// tell sends the launcher an error, but not one for each of many ranks that fail together.
func (o *overseer) tell(runs job.Runs, failure string) {
	const pause, kept = 100 * time.Millisecond, 16
	failing, _ := o.wordOn(append(runs.IDs(), launchersRun)...)
	o.mu.Lock()
	defer o.mu.Unlock()
	if when, again := o.told[runs]; again && (failing || time.Since(when) < pause) {
		return
	}
	o.blames++
	detail := fmt.Sprintf("%d %s %s", o.blames, runs, failure)
	o.told[runs], o.latest = time.Now(), append(o.latest[max(len(o.latest)+1-kept, 0):], o.launcher.line(blamed, detail))
	o.launcher.say(blamed, detail)
}

func (o *overseer) Hosting(runs job.Runs, is bool) {
	isElsewhere := func(id job.RunID) bool { here, _ := o.local.state(id); return !here }
	if !is {
		o.launcher.say(left, string(runs))
	} else if slices.ContainsFunc(runs.IDs(), isElsewhere) {
		o.launcher.say(entered, string(runs))
	}
}

func (o *overseer) Used() { o.launcher.say(used, "") }

func (o *overseer) Doubt() bool {
	if !o.mayDoubt {
		return false
	}
	o.launcher.say(doubted, "")
	return true
}
