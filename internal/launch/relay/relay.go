// Package relay lets each of a job's hosts pass on what it was started with: this program, and the
// job's description. So the launcher sends those to a few hosts, and the rest fetch them down a tree.
//
// A request is one line, "PASS WHAT". The answer is all that follows until the connection closes. Hosts
// check the program by its hash, and the description is sealed, so the pass only keeps strangers from costing anything.
package relay

import (
	"bufio"
	"context"
	"crypto/subtle"
	"encoding/json"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/cache/transport/preauth"
	"kestrel.example/treecache/internal/sys/timed"
)

// What can be asked for.
const (
	askAbout   = "about"   // an about, as JSON
	askProgram = "program" // followed by how many bytes of it the asker has
	askJob     = "job"     // it is answered once the host has the description
	askShared  = "shared"  // see Share
)

const (
	// answerTime is how long a source has to begin its answer, and transferTime to finish it.
	answerTime, transferTime = time.Second, 10 * time.Second
	// patience is how long a host goes on trying sources that fail.
	patience = 30 * time.Second
	// longestWait bounds the wait for sources that are only silent, in case the launcher has gone.
	longestWait = 5 * time.Minute

	maxRequest = 128
)

// A Relay is one host's place in the tree. It is safe for concurrent use.
type Relay struct {
	// Launch may be set before Serve. It is the name to which the relay answers Serves.
	Launch string

	pass, program string
	about         about
	// sources are the addresses of the relays that this one fetches from, best first. A seed has none.
	sources  []string
	patience time.Duration

	sealed []byte // set before hasJob is closed
	hasJob chan struct{}

	// sending has a value for each copy of the program that is on its way.
	sending chan struct{}

	shared atomic.Pointer[func(net.Conn)]
}

// about is what a relay says of its host.
type about struct {
	Host     string
	Networks []Network
}

// New returns the relay of host, which has the program in that file.
func New(host, pass, program string, networks []Network, sources []string) *Relay {
	return &Relay{pass: pass, program: program, about: about{host, networks}, sources: sources, patience: patience, hasJob: make(chan struct{}), sending: make(chan struct{}, fanOut)}
}

// Serve answers other hosts until l is closed.
func (r *Relay) Serve(l net.Listener) {
	preauth.Serve(l, func(conn net.Conn, proved func()) {
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(transferTime))
		line, _ := bufio.NewReaderSize(conn, maxRequest).ReadSlice('\n') // what is cut short names nothing
		pass, what, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
		if subtle.ConstantTimeCompare([]byte(pass), []byte(r.pass)) == 1 {
			proved()
			r.answer(conn, what)
		} else if what == askLaunch && r.Launch != "" && subtle.ConstantTimeCompare([]byte(pass), []byte(r.Launch)) == 1 {
			_, _ = io.WriteString(conn, askLaunch) // or else the asker has gone
		}
	})
}

// answer reports no error, since the asker sees it and tries elsewhere.
func (r *Relay) answer(conn net.Conn, request string) {
	switch what, detail, _ := strings.Cut(request, " "); what {
	case askAbout:
		_ = json.NewEncoder(conn).Encode(r.about)
	case askProgram:
		if offset, err := strconv.ParseInt(detail, 10, 64); err == nil {
			r.sendProgram(conn, offset)
		}
	case askShared:
		r.handOver(conn)
	case askJob:
		if timed.Wait(r.hasJob, answerTime) {
			_, _ = conn.Write(r.sealed)
		}
	}
}

// sendProgram sends nothing if this host is busy. More copies at once would only make each of them late.
func (r *Relay) sendProgram(conn net.Conn, offset int64) {
	select {
	case r.sending <- struct{}{}:
		defer func() { <-r.sending }()
	default:
		return
	}
	program, err := os.Open(r.program)
	if err != nil {
		return
	}
	defer program.Close()
	if _, err := program.Seek(offset, io.SeekStart); err == nil {
		_, _ = io.Copy(conn, program)
	}
}

// ask returns up to most bytes of the answer of the relay at address, and this end's address if it has connected.
func (r *Relay) ask(ctx context.Context, address, what string, most int) (answer []byte, local net.Addr, err error) {
	conn, err := (&net.Dialer{Timeout: answerTime}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(answerTime))
	_, _ = io.WriteString(conn, r.pass+" "+what+"\n") // or else the read fails too
	in := bufio.NewReader(conn)
	if _, err := in.Peek(1); err != nil {
		return nil, conn.LocalAddr(), err
	}
	_ = conn.SetDeadline(time.Now().Add(transferTime))
	answer, err = io.ReadAll(io.LimitReader(in, int64(most)))
	return answer, conn.LocalAddr(), err
}
