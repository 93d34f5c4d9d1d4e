// Package listener connects the processes of a job to its listeners, and has those vote on who gets a centre's prefix.
//
// A listener is the idle process that a centre's installation starts, as the job's user, on each of the job's hosts.
// What it is asked, and what it then does, is in package launch.
package listener

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"strconv"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/cache/transport/mesh"
	"kestrel.example/treecache/internal/cache/transport/preauth"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// A job's key chooses portTries of these ports. They lie above those of nodes, and below the ephemeral range.
	firstPort, portCount = 16100, 3900
	portTries            = 4

	// AnswerTime is how long a listener has to answer.
	AnswerTime = 2500 * time.Millisecond
)

// A Network is the listeners of one job.
type Network struct {
	// ports are those that each listener tries, in order.
	ports []string
	tls   *tls.Config
}

// NewNetwork returns that of the job which has key.
func NewNetwork(key job.Key) (n Network, err error) {
	for try := range portTries {
		n.ports = append(n.ports, strconv.FormatUint(firstPort+key.Number(fmt.Sprint("listener's port ", try))%portCount, 10))
	}
	n.tls, err = mesh.TLSConfig(key)
	return n, err
}

// A Conn is a connection whose ends have both proved the job's key. It carries values, and plain bytes.
type Conn struct {
	*tls.Conn
	in      *bufio.Reader
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// Client proves the key over conn, which it closes if that fails.
func (n Network) Client(ctx context.Context, conn net.Conn) (*Conn, error) {
	return handshake(ctx, tls.Client(conn, n.tls))
}

// Server is the other end of Client.
func (n Network) Server(conn net.Conn) (*Conn, error) {
	return handshake(context.Background(), tls.Server(conn, n.tls))
}

func handshake(ctx context.Context, session *tls.Conn) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, AnswerTime)
	defer cancel()
	if err := session.HandshakeContext(ctx); err != nil {
		_ = session.Close()
		return nil, err
	}
	in := bufio.NewReader(session)
	return &Conn{session, in, gob.NewEncoder(session), gob.NewDecoder(in)}, nil
}

func (c *Conn) Read(p []byte) (int, error) { return c.in.Read(p) }

// Send writes a value for Receive.
func (c *Conn) Send(value any) error { return c.encoder.Encode(value) }

// Receive reads a value, unless that takes longer than limit.
func (c *Conn) Receive(value any, limit time.Duration) error {
	return cmp.Or(c.SetReadDeadline(time.Now().Add(limit)), c.decoder.Decode(value), c.SetReadDeadline(time.Time{}))
}

// Call sends a request and receives its answer, each within AnswerTime.
func (c *Conn) Call(request, answer any) error {
	if err := cmp.Or(c.SetWriteDeadline(time.Now().Add(AnswerTime)), c.Send(request)); err != nil {
		return err
	}
	return c.Receive(answer, AnswerTime)
}

// Listen opens the first of the job's ports that is free, on every interface.
func (n Network) Listen() (l net.Listener, err error) {
	for _, port := range n.ports {
		if l, err = net.Listen("tcp", ":"+port); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return l, err
}

// Serve calls handle, on a goroutine of its own, for each caller that proves the key, until l is closed.
func (n Network) Serve(l net.Listener, handle func(*Conn)) {
	preauth.Serve(l, func(conn net.Conn, proved func()) {
		if c, err := n.Server(conn); err == nil {
			defer c.Close()
			proved()
			handle(c)
		}
	})
}

// Dial connects to the listener of the host at address.
func (n Network) Dial(ctx context.Context, address string) (*Conn, error) {
	var first error
	for _, port := range n.ports {
		conn, err := (&net.Dialer{Timeout: AnswerTime}).DialContext(ctx, "tcp", net.JoinHostPort(address, port))
		if err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
			return nil, err // the host is out of reach
		} else if err == nil {
			var c *Conn
			if c, err = n.Client(ctx, conn); err == nil {
				return c, nil
			}
		}
		first = cmp.Or(first, err)
	}
	return nil, fmt.Errorf("the job's listener does not answer: %w", first)
}

// Redial is Dial for a host whose listener may be starting again. It tries for as long as the host refuses, up to patience.
func (n Network) Redial(ctx context.Context, address string, patience time.Duration) (*Conn, error) {
	for began := time.Now(); ; time.Sleep(AnswerTime / 10) {
		if c, err := n.Dial(ctx, address); !errors.Is(err, syscall.ECONNREFUSED) || time.Since(began) >= patience {
			return c, err
		}
	}
}

// Await is Dial for a host whose prolog may be late. It tries less and less often, until ctx ends.
func (n Network) Await(ctx context.Context, address string) (*Conn, error) {
	for delay := 10 * time.Millisecond; ; delay = min(2*delay, AnswerTime) {
		c, err := n.Dial(ctx, address)
		if err == nil {
			return c, nil
		}
		if timed.Sleep(ctx, delay) != nil {
			return nil, err
		}
	}
}
