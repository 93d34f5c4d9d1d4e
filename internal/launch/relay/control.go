package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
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

// askLaunch is the one request that takes no pass.
const askLaunch = "launch"

// Serves reports whether the relay of that launch is at address. It fails if there is no answer either way.
func Serves(address, launch string) (bool, error) {
	conn, err := net.DialTimeout("tcp", address, 2*dialTime)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(2 * dialTime))
	_, _ = io.WriteString(conn, launch+" "+askLaunch+"\n") // or else the read fails too
	answer, err := io.ReadAll(io.LimitReader(conn, maxRequest))
	return string(answer) == askLaunch, err
}
