package launch

import (
	"fmt"
	"io"
	"strings"
	"sync"
)

// A topic begins a line that the launcher may send at any time. The line goes on with a subject, which is one word, and any text.
// Every agent gets it, so none is sent for what happens on each host of a job that goes well.
type topic string

// topicMark begins each topic.
const topicMark = "+"

const (
	// willFail says that the run which is its subject has heard of an error, and will exit with one.
	willFail topic = topicMark + "failing"
	// isClosedTo says that the launcher takes no errors for that run. Any text is why the run has failed.
	isClosedTo topic = topicMark + "closed"
	// awaitsWord says that the launcher's own run will fail unless it has the last word of a node's host. Its subject
	// is a number in base 62, with a bit set for each node of which that is not yet so.
	awaitsWord topic = topicMark + "awaits"
	// endsJob has a batchJob as its text.
	endsJob topic = topicMark + "batch"
	// checkUp asks for a checked message. Its subject counts up.
	checkUp topic = topicMark + "check"
	// checkedAll says that the check with that number is over. Any text is why runs now fail whose ranks need not be wrapped.
	checkedAll topic = topicMark + "checked"
	// askStorage has the host that is its subject look whether storage fails.
	askStorage topic = topicMark + "storage"
)

// A bulletin holds those lines. It is safe for concurrent use.
type bulletin struct {
	mu    sync.Mutex // guards the rest
	lines []string
	grown chan struct{} // closed at the next line, if any reader waits
}

func (b *bulletin) post(t topic, subject any, text string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.lines = append(b.lines, fmt.Sprintln(t, subject, text)); b.grown != nil {
		close(b.grown)
		b.grown = nil
	}
}

func parseTopic(line string) (t topic, subject, text string) {
	word, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
	subject, text, _ = strings.Cut(rest, " ")
	return topic(word), subject, text
}

// copyTo writes all lines, from the first, until end is closed.
func (b *bulletin) copyTo(input io.Writer, end <-chan struct{}) {
	for sent := 0; ; {
		b.mu.Lock()
		if b.grown == nil {
			b.grown = make(chan struct{})
		}
		lines, grown := b.lines[sent:], b.grown
		b.mu.Unlock()
		if isClosed(end) { // the launcher may have given its verdict, and so can promise nothing more
			return
		}
		for _, line := range lines {
			_, _ = io.WriteString(input, line) // the agents may have ended
		}
		sent += len(lines)
		select {
		case <-grown:
		case <-end:
		}
	}
}
