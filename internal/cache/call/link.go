package call

import (
	"context"
	"errors"
	"slices"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/transport/link"
)

// Answer runs work on a goroutine of its own, and replies to the call m with its result.
// The work's context ends with the link.
func Answer(l *link.Link, m link.Message, work func(context.Context) ([]byte, error)) error {
	_, reply, err := accept(m.Body, func(body []byte) { l.Send(protocol.OpReply, body) })
	if err != nil {
		return err
	}
	go func() {
		if body, err := work(l.Context()); err != nil {
			reply(Refused, []byte(err.Error()))
		} else {
			reply(Done, body)
		}
	}()
	return nil
}

var errReplied = errors.New("the link has had its one reply")

// Once makes the only call on a new link, waits for the reply, and closes the link.
func Once(l *link.Link, op link.Op) (body []byte, _ error) {
	l.Send(op, request(0, nil))
	var outcome Outcome
	ended := l.Serve(func(_ *link.Link, m link.Message) (err error) {
		if m.Op != protocol.OpReply {
			return errors.ErrUnsupported
		}
		if _, outcome, body, err = readReply(slices.Clone(m.Body)); err == nil {
			l.Close(errReplied)
		}
		return err
	})
	switch {
	case !errors.Is(ended, errReplied):
		return nil, ended
	case outcome != Done:
		return nil, errors.New(string(body))
	}
	return body, nil
}
