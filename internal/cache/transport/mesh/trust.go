package mesh

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"net"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/topology"
)

// handshakeLimit ends a connection that never proves the key.
const handshakeLimit = 10 * time.Second

// ErrStranger reports a peer that does not hold the job's key.
var ErrStranger = errors.New("peer does not hold this job's key")

// TLSConfig returns mutual TLS in which both ends must sign with the key pair
// that the job's key gives. There is no authority, name or expiry to check.
func TLSConfig(key job.Key) (*tls.Config, error) {
	seed := key.Derive("tls")
	private := ed25519.NewKeyFromSeed(seed[:])
	public := private.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		CurvePreferences:   []tls.CurveID{tls.X25519},
		Certificates:       []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: private}},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // VerifyConnection does it
		VerifyConnection: func(s tls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 || !public.Equal(s.PeerCertificates[0].PublicKey) {
				return ErrStranger
			}
			return nil
		},
		SessionTicketsDisabled: true,
	}, nil
}

// protocolVersion changes whenever nodes of two releases could misread each other.
const protocolVersion = 12

// hello is what each end says first.
type hello struct {
	Version     uint32
	Node        topology.Node
	Incarnation uint64
}

// handshake has both ends prove the job's key.
func (m *Mesh) handshake(conn net.Conn, dialled bool) (_ *secured, err error) {
	side, ours, theirs := tls.Server, "answers", "requests"
	if dialled {
		side, ours, theirs = tls.Client, theirs, ours
	}
	s := &secured{Conn: conn, socket: bufio.NewReader(conn)}
	session := side(unhurried{conn, s.socket}, m.tls)
	if err := session.Handshake(); err != nil {
		return nil, err
	}
	if s.out, err = newDirection(session.ConnectionState(), ours); err == nil {
		s.in, err = newDirection(session.ConnectionState(), theirs)
	}
	return s, err
}

// unhurried gives TLS a byte at a time, so that it reads nothing that follows its handshake.
type unhurried struct {
	net.Conn
	socket *bufio.Reader
}

func (u unhurried) Read(p []byte) (int, error) { return u.socket.Read(p[:1]) }

// greet runs the handshake, and swaps hellos. It
// closes conn if it fails.
func (m *Mesh) greet(conn net.Conn, dialled bool) (_ *Peer, err error) {
	ctx, cancel := context.WithTimeout(m.ctx, handshakeLimit)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })

	secure, err := m.handshake(conn, dialled)
	if err != nil {
		return nil, err
	}
	theirs := hello{}
	if err := binary.Write(secure, binary.LittleEndian, m.hello); err != nil {
		return nil, err
	}
	if err := binary.Read(secure, binary.LittleEndian, &theirs); err != nil {
		return nil, err
	}
	if theirs.Version != protocolVersion || theirs.Node < 0 || int(theirs.Node) >= len(m.addresses) {
		return nil, fmt.Errorf("%w: it runs another release or has another host list", link.ErrProtocol)
	}
	keep()
	p := &Peer{Link: link.New(m.ctx, secure), Node: theirs.Node, Incarnation: theirs.Incarnation}
	p.socket, _ = conn.(syscall.Conn).SyscallConn()                      // fails only for a nil connection
	if m.addresses[theirs.Node].Host != m.addresses[m.hello.Node].Host { // inside a machine, only the cores can be slow
		secure.unsent = limitUnsent(p.socket, time.Now())
		m.track(p)
	}
	return p, nil
}
