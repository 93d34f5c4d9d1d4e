package job

import (
	"crypto/rand"
	"regexp"
	"strings"
)

// RunsVariable gives a process its Runs.
const RunsVariable = "TREECACHE_RUNS"

// A RunID names one `treecache run` on a cache that another command has started.
type RunID string

// NewRunID returns one that no other run has.
func NewRunID() RunID { return RunID(rand.Text()[:12]) }

// Runs names the runs that a process is inside of, the outermost first. It is one word, or empty.
type Runs string

var runsText = regexp.MustCompile(`^[A-Z2-7]{12}(,[A-Z2-7]{12})*$`)

// RunsIn returns those of an environment.
func RunsIn(environ []string) Runs {
	return RunsOf(Runs(runsText.FindString(Getenv(environ, RunsVariable))).IDs()...)
}

// RunsOf keeps only the innermost few, since a job inherits those of the job that submitted it.
func RunsOf(ids ...RunID) Runs {
	const most = 8
	var words []string
	for _, id := range ids[max(len(ids)-most, 0):] {
		words = append(words, string(id))
	}
	return Runs(strings.Join(words, ","))
}

// IDs undoes RunsOf.
func (r Runs) IDs() (ids []RunID) {
	for word := range strings.FieldsFuncSeq(string(r), func(c rune) bool { return c == ',' }) {
		ids = append(ids, RunID(word))
	}
	return ids
}
