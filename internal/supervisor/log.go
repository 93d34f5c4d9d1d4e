package supervisor

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/sys/timed"
)

// startLog sends warnings to standard error, or all from the level in TREECACHE_LOG.
func startLog(node int64) {
	level := slog.LevelWarn
	_ = level.UnmarshalText([]byte(os.Getenv("TREECACHE_LOG"))) // anything but a level leaves it so
	slog.SetLogLoggerLevel(level)
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.Lmsgprefix)
	log.SetPrefix(fmt.Sprintf("treecache: node %d: ", node))
	log.SetOutput(newImpatientWriter(os.Stderr))
}

const (
	// logPatience is how long a line is waited for, so that it is out before its process can be ended.
	logPatience = 500 * time.Millisecond
	// logBacklog is how many lines are kept for a log that has stalled.
	logBacklog = 256
)

// An impatientWriter keeps a node from stalling with its log, which is often a file on the very storage
// that the line is about. It waits once for a stall, and then queues lines or drops them until that is over.
type impatientWriter struct {
	lines     chan logLine
	unwritten atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

func newImpatientWriter(to io.Writer) *impatientWriter {
	w := &impatientWriter{lines: make(chan logLine, logBacklog)}
	go func() {
		for line := range w.lines {
			_, _ = to.Write(line.text) // there is nowhere to report a failure
			w.unwritten.Add(-1)
			close(line.written)
		}
	}()
	return w
}

// Write is for one caller at a time, as a log.Logger is.
func (w *impatientWriter) Write(text []byte) (int, error) {
	before := w.unwritten.Load()
	if before < logBacklog {
		line := logLine{bytes.Clone(text), make(chan struct{})}
		w.unwritten.Add(1)
		w.lines <- line
		if before == 0 {
			timed.Wait(line.written, logPatience)
		}
	}
	return len(text), nil
}
