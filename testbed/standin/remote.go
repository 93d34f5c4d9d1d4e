package standin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"sync"
	"time"
)

const dialTimeout = 5 * time.Second

// A Remote is a connection to a server, for concurrent use. It redials as needed.
type Remote struct {
	addr, name string
	// requestSize is the server's Config.RequestSize, or MaxRead.
	requestSize uint32

	mu   sync.Mutex // guards idle
	idle []*conn
}

// Dial connects to the server at addr. Operations are counted under name.
func Dial(addr, name string) (*Remote, error) {
	r := &Remote{addr: addr, name: name}
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	hello, _, err := r.call(ctx, request{Verb: verbHello}, name, nil)
	if err != nil {
		return nil, fmt.Errorf("no stand-in answers at %q: %w", addr, err)
	}
	r.requestSize = cmp.Or(hello.Attr.Blksize, MaxRead)
	return r, nil
}

// Counts returns the server's counts, and sets them to zero if reset is true.
func (r *Remote) Counts(ctx context.Context, reset bool) (c Counts, err error) {
	req := request{Verb: verbCounts}
	if reset {
		req.Verb = verbTakeCounts
	}
	_, body, err := r.call(ctx, req, "", nil)
	if err != nil {
		return c, err
	}
	return c, json.Unmarshal(body, &c)
}

// Ops returns the sums of Counts, and is cheap enough to ask while a launch is timed.
func (r *Remote) Ops(ctx context.Context) (ops Ops, err error) {
	_, body, err := r.call(ctx, request{Verb: verbOps}, "", nil)
	if err != nil {
		return ops, err
	}
	return ops, json.Unmarshal(body, &ops)
}

// Bystander is the name of a client whose operations take their turn, but are not counted.
const Bystander = "bystander"

// Stat makes one operation, on the top directory.
func (r *Remote) Stat(ctx context.Context) error {
	_, _, err := r.call(ctx, request{Verb: verbStat, Handle: topHandle}, "", nil)
	return err
}

// SetMode changes how the server treats operations.
func (r *Remote) SetMode(ctx context.Context, m Mode) error {
	if m != Up && m != Stall && m != Fail && m != Away {
		return fmt.Errorf("unknown mode %q: use up, stall, fail or away", m)
	}
	_, _, err := r.call(ctx, request{Verb: verbSetMode}, string(m), nil)
	return err
}

// Close drops the idle connections.
func (r *Remote) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.idle {
		c.Close()
	}
	r.idle = nil
}

// call makes one request. It never repeats one, since the server may have counted it.
func (r *Remote) call(ctx context.Context, req request, text string, buf []byte) (reply, []byte, error) {
	c, err := r.take(ctx)
	if err != nil {
		return reply{}, nil, err
	}
	rep, body, err := c.exchange(ctx, req, text, buf)
	if err != nil {
		return rep, nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.idle = append(r.idle, c)
	return rep, body, nil
}

// take returns an idle connection, or else a new one.
func (r *Remote) take(ctx context.Context) (*conn, error) {
	r.mu.Lock()
	if n := len(r.idle); n > 0 {
		defer r.mu.Unlock()
		c := r.idle[n-1]
		r.idle = r.idle[:n-1]
		return c, nil
	}
	r.mu.Unlock()
	tcp, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", r.addr)
	if err != nil {
		return nil, err
	}
	c := newConn(tcp)
	_, _, err = c.exchange(ctx, request{Verb: verbHello}, r.name, nil)
	return c, err
}

// exchange sends a request and receives its reply. On an error it closes c.
func (c *conn) exchange(ctx context.Context, req request, text string, buf []byte) (rep reply, body []byte, err error) {
	spare := context.AfterFunc(ctx, func() { c.Close() })
	if err = c.send(req, []byte(text)); err == nil {
		body, err = c.receive(&rep, buf, maxReplyBody)
	}
	if !spare() {
		err = ctx.Err()
	}
	if err != nil {
		c.Close()
	}
	return rep, body, err
}
