package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"time"
)

// dialTime allows for one lost packet.
const dialTime = 2500 * time.Millisecond

// Share has serve take each connection that Dial makes from now on. So the hosts need no further port for package control.
func (r *Relay) Share(serve func(net.Conn)) { r.shared.Store(&serve) }

func (r *Relay) handOver(conn net.Conn) {
	if serve := r.shared.Load(); serve != nil {
		_, _ = io.WriteString(conn, "\n") // or else serve fails too
		_ = conn.SetDeadline(time.Time{})
		(*serve)(conn)
	}
}

// Dial connects to what the relay at address has been given by Share.
func Dial(ctx context.Context, address, pass string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialTime}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	_ = conn.SetDeadline(time.Now().Add(dialTime))
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	_, _ = io.WriteString(conn, pass+" "+askShared+"\n") // or else the read fails too
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, conn.SetDeadline(time.Time{})
}
