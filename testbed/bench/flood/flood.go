// Package flood measures what plain TCP carries between machines. Bytes are counted where
// they arrive, so that those which wait in buffers are not.
package flood

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// A flood is counted for span, after rampUp.
	rampUp = 500 * time.Millisecond
	span   = 2 * time.Second

	bufferSize = 1 << 20
)

// Send floods each of sinks at once from start, under the sender's name.
func Send(ctx context.Context, name string, sinks []string, start time.Time) error {
	var group errgroup.Group
	buffer := make([]byte, bufferSize)
	for _, sink := range sinks {
		group.Go(func() error {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", sink)
			if err != nil {
				return err
			}
			defer conn.Close()
			_, err = fmt.Fprintln(conn, name)
			// Without lingering, what is unsent does not spill into the next flood.
			err = errors.Join(err, conn.(*net.TCPConn).SetLinger(0), conn.SetDeadline(start.Add(rampUp+span)))
			time.Sleep(time.Until(start))
			for err == nil {
				_, err = conn.Write(buffer)
			}
			if errors.Is(err, os.ErrDeadlineExceeded) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

// A Sink takes floods.
type Sink struct {
	mu       sync.Mutex // guards received
	received map[string]int64
}

// Drain takes floods on l until that is closed.
func Drain(l net.Listener) *Sink {
	s := &Sink{received: map[string]int64{}}
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go s.drain(conn)
		}
	}()
	return s
}

func (s *Sink) drain(conn net.Conn) {
	defer conn.Close()
	line, err := bufio.NewReader(conn).ReadString('\n')
	sender, buffer := strings.TrimSpace(line), make([]byte, bufferSize)
	for err == nil {
		var n int
		n, err = conn.Read(buffer)
		s.mu.Lock()
		s.received[sender] += int64(n)
		s.mu.Unlock()
	}
}

func (s *Sink) at(t time.Time) map[string]int64 {
	time.Sleep(time.Until(t))
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.received)
}

// Rates waits out the floods that begin at start, and returns each sender's bytes a second.
func (s *Sink) Rates(start time.Time) map[string]int64 {
	before := s.at(start.Add(rampUp))
	rates := s.at(start.Add(rampUp + span))
	for sender, n := range rates {
		rates[sender] = (n - before[sender]) / int64(span/time.Second)
	}
	return rates
}
