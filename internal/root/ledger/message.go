package ledger

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/peer/topology"
)

// A message is one of the types below.
type message interface{ encode() wire.Writer }

// The first field of each type of message.
const (
	tagHello = iota
	tagRaft
	tagResign
	tagWant
	tagPiece
	tagInquiry
	tags
)

// A hello introduces a node. It is the founders' pledge, the root's invitation
// and its answer, and the reply to whoever seems out of date.
type hello struct {
	ask  bool     // a hello is wanted in return
	id   identity // the sender's
	free bool     // id is bound to no council
	gone identity // an identity that the sender's node will never hold again, or 0
	news News
}

// An inquiry asks for a hello, which says whether id is gone.
type inquiry struct{ id identity }

// A raftMessage is Raft's own traffic within one council.
type raftMessage struct {
	council uint64
	*pb.Message
}

// A resign says that id does not lead term any more.
type resign struct {
	id   identity
	term uint64
}

// A want asks for the book from offset on.
type want struct{ council, offset uint64 }

// A piece answers a want.
type piece struct {
	want
	data []byte
}

func (m hello) encode() wire.Writer {
	return m.news.Append(wire.Writer{tagHello}.Bool(m.ask).Uint(m.id).Bool(m.free).Uint(m.gone))
}

func (m inquiry) encode() wire.Writer { return wire.Writer{tagInquiry}.Uint(m.id) }

func (m raftMessage) encode() wire.Writer {
	return wire.Writer{tagRaft}.Uint(m.council).Bytes(marshal(m.Message))
}

func (m resign) encode() wire.Writer { return wire.Writer{tagResign}.Uint(m.id).Uint(m.term) }

func (m want) encode() wire.Writer { return wire.Writer{tagWant}.Uint(m.council).Uint(m.offset) }

func (m piece) encode() wire.Writer {
	return wire.Writer{tagPiece}.Uint(m.council).Uint(m.offset).Bytes(m.data)
}

// marshal encodes one of Raft's types, which have no field that could fail.
func marshal(m proto.Message) []byte {
	b, _ := proto.Marshal(m)
	return b
}

// decode reads a message, and refuses one that from could not have sent.
func decode(from topology.Node, msg []byte, nodes int) (message, error) {
	r := wire.NewReader(msg)
	check := func(ok bool) {
		if !ok {
			r.Fail()
		}
	}
	check(from >= 0 && int(from) < nodes)
	var m message
	switch r.Below(tags) {
	case tagHello:
		h := hello{r.Bool(), readIdentity(r, nodes), r.Bool(), r.Uint(), ReadNews(r, nodes)}
		check(nodeOf(h.id) == from && (h.gone == 0 || nodeOf(h.gone) == from))
		m = h
	case tagInquiry:
		m = inquiry{readIdentity(r, nodes)}
	case tagRaft:
		rm := raftMessage{r.Uint(), &pb.Message{}}
		check(proto.Unmarshal(r.Bytes(), rm.Message) == nil && nodeOf(rm.GetFrom()) == from && wellFormed(rm.Message, nodes))
		m = rm
	case tagResign:
		m = resign{readIdentity(r, nodes), r.Uint()}
	case tagWant:
		m = want{r.Uint(), r.Uint()}
	case tagPiece:
		m = piece{want{r.Uint(), r.Uint()}, r.Bytes()}
	}
	return m, r.Close()
}

// wellFormed checks what Raft takes on trust, and would panic over.
func wellFormed(m *pb.Message, nodes int) bool {
	const limit = 1 << 62
	if !validIdentity(m.GetFrom(), nodes) || !validIdentity(m.GetTo(), nodes) || m.GetFrom() == m.GetTo() ||
		m.GetTerm() == 0 || m.GetTerm() > limit || m.GetIndex() > limit || len(m.GetContext()) > 0 && m.GetType() != pb.MsgVote {
		return false
	}
	switch m.GetType() {
	case pb.MsgApp:
		for i, e := range m.GetEntries() {
			if e.GetIndex() != m.GetIndex()+1+uint64(i) || e.GetTerm() == 0 || e.GetTerm() > m.GetTerm() || !wellFormedEntry(e, nodes) {
				return false
			}
		}
		return m.GetIndex() == 0 || m.GetLogTerm() > 0
	case pb.MsgSnap:
		_, err := readBase(m.GetSnapshot().GetData(), nodes)
		return err == nil
	case pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow:
		return true
	default:
		return false
	}
}

func wellFormedEntry(e *pb.Entry, nodes int) bool {
	if e.GetType() == pb.EntryNormal {
		return eachOp(e.GetData(), func(op) {}) == nil
	}
	var change pb.ConfChange
	return e.GetType() == pb.EntryConfChange && proto.Unmarshal(e.GetData(), &change) == nil && validIdentity(change.GetNodeId(), nodes)
}
