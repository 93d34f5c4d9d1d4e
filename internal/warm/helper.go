package warm

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// Command is the subcommand that must call Run with its standard input.
const Command = "warm-files"

const (
	// maxQueued is the most orders that wait, in the front and again in the
	// helper. Any more are dropped.
	maxQueued = 4096
	// maxFiles and maxBytes bound what one wrong order can cost.
	maxFiles, maxBytes = 512, 64 << 20
	// Each queue has so many readers, which take a piece at a time.
	readers, piece = 4, 1 << 20

	orderFormat = "%t %q\n"
)

// Helper returns a function that passes an order to the helper process without
// waiting. That process starts with the first order, and ends with this one.
func Helper() func(Order) {
	queue := make(chan Order, maxQueued)
	go func() { slog.Debug("files are no longer warmed", "because", feed(queue)) }()
	return func(o Order) { offer(queue, o) }
}

func offer[T any](queue chan<- T, v T) {
	select {
	case queue <- v:
	default:
	}
}

func feed(queue <-chan Order) error {
	order := <-queue
	helper := exec.Command("/proc/self/exe", Command)
	pipe, err := helper.StdinPipe()
	if err != nil {
		return err
	}
	if err := helper.Start(); err != nil {
		return err
	}
	for {
		if _, err := fmt.Fprintf(pipe, orderFormat, order.Urgent, order.Dir); err != nil {
			return helper.Wait()
		}
		order = <-queue
	}
}

// Run carries out the orders that Helper writes, until they end. Whatever it
// cannot read, it leaves for ranks to find out about.
func Run(orders io.Reader) error {
	null, err := unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	// Urgent orders have readers of their own, so that none waits for a sweep.
	queues := map[bool]chan<- string{true: startReaders(null), false: startReaders(null)}
	for r := bufio.NewReader(orders); ; {
		var o Order
		if _, err := fmt.Fscanf(r, orderFormat, &o.Urgent, &o.Dir); err != nil {
			return nil //nolint:nilerr // the front has gone
		}
		offer(queues[o.Urgent], o.Dir)
	}
}

// startReaders returns a queue of directories whose files are then read. On live
// storage every step may wait for the network, so each is taken by several at once.
func startReaders(null int) chan<- string {
	dirs, spans := make(chan string, maxQueued), make(chan span, maxFiles)
	for range readers {
		go func() {
			for dir := range dirs {
				listSpans(dir, spans)
			}
		}()
		go func() {
			for s := range spans {
				s.readInto(null)
			}
		}()
	}
	return dirs
}

// A span is a piece of a file.
type span struct {
	path string
	off  int64
}

func listSpans(dir string, spans chan<- span) {
	entries, _ := os.ReadDir(dir)
	budget := int64(maxBytes)
	for _, e := range entries[:min(len(entries), maxFiles)] {
		info, err := e.Info()
		if err != nil || !info.Mode().IsRegular() {
			continue
		}
		size := min(info.Size(), budget)
		budget -= size
		for off := int64(0); off < size; off += piece {
			spans <- span{dir + "/" + e.Name(), off}
		}
	}
}

// readInto sends s to the null device, which fills the page cache and copies nothing.
func (s span) readInto(null int) {
	fd, err := unix.Open(s.path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	_, _ = unix.Sendfile(null, fd, &s.off, piece)
}
