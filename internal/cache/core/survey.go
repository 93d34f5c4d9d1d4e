package core

import (
	"bytes"
	"encoding/json"
	"strconv"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/root"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/topology"
)

// surveyTree is the tree that surveys follow.
const surveyTree = 0

// Statuses gathers what each node's Host says of it, in no order.
func (n *Node) Statuses(done func(joined []byte)) { n.surveyAll(protocol.OpSurvey, nil, done) }

// Summary gathers a status.Summary of the job as JSON, whose size is the same at every hop. It names no lost node's
// host. Only the node that this one takes for the root can be it.
func (n *Node) Summary(done func(encoded []byte)) {
	n.surveyAll(protocol.OpSummary, []byte(strconv.Itoa(int(n.lead.Root))), done)
}

// mergeSummaries makes one summary of several that lie end to end.
func mergeSummaries(answers []byte) []byte {
	var parts []status.Summary
	for d := json.NewDecoder(bytes.NewReader(answers)); ; {
		var s status.Summary
		if d.Decode(&s) != nil {
			return encode(status.Merge(parts))
		}
		parts = append(parts, s)
	}
}

func encode(s status.Summary) []byte {
	text, _ := json.Marshal(s) // plain data
	return text
}

// Readings gathers what each node's ranks have just read, and its room. The question has the rooms that the ring is weighed by.
func (n *Node) Readings(done func(map[int]root.Reading)) {
	n.surveyAll(protocol.OpLatest, n.Topology.Rooms().Encode(), func(answers []byte) {
		readings := map[int]root.Reading{}
		for r := wire.NewReader(answers); r.More(); {
			node := r.Below(n.Topology.Nodes())
			readings[node] = root.Reading{Room: r.Int(), Latest: protocol.ReadIDs(r.Bytes())}
		}
		done(readings)
	})
}

// Weigh has every node weigh the ring by a table that the root has published, unless this one has.
func (n *Node) Weigh(rooms []byte) {
	if n.weigh(rooms) {
		n.Readings(func(map[int]root.Reading) {})
	}
}

func (n *Node) weigh(rooms []byte) (news bool) {
	if news = n.Topology.Rooms() == nil && n.Topology.Weigh(topology.ReadRooms(rooms, n.Topology.Nodes())); news {
		n.Replica.PlaceAgain()
	}
	return news
}

// surveyAll puts a question to every node. Its first byte says what kind it is.
func (n *Node) surveyAll(kind link.Op, about []byte, done func(answers []byte)) {
	n.survey(n.Topology.Head(surveyTree), append([]byte{byte(kind)}, about...), done)
}

// survey puts a question to top and every node below it, and joins their answers. A lost
// node's children are asked in its place.
func (n *Node) survey(top topology.Node, question []byte, done func(answers []byte)) {
	if top == n.Self {
		n.gather(top, question, done)
		return
	}
	n.Calls.Call(top, protocol.OpSurvey, question, func(o call.Outcome, answers []byte) {
		if o == call.Done {
			done(answers)
		} else {
			n.gather(top, question, done)
		}
	})
}

func (n *Node) gather(top topology.Node, question []byte, done func(answers []byte)) {
	if len(question) == 0 {
		done(nil)
		return
	}
	kind, about, children := link.Op(question[0]), question[1:], n.Topology.Children(top, surveyTree)
	var answers []byte
	left := len(children) + 1
	add := func(more []byte) {
		answers = append(answers, more...)
		if left--; left > 0 {
			return
		}
		switch kind {
		case protocol.OpHolds:
			answers = n.sum(answers).encode()
		case protocol.OpSummary:
			answers = mergeSummaries(answers)
		}
		done(answers)
	}
	for _, child := range children {
		n.survey(child, question, add)
	}
	switch {
	case top != n.Self && kind == protocol.OpSummary:
		add(encode(status.Node{Node: int(top)}.Summary()))
	case top != n.Self:
		add(nil)
	case kind == protocol.OpHolds:
		add(n.count(protocol.ReadIDs(about)).encode())
	case kind == protocol.OpLatest:
		n.weigh(about)
		n.Host.Serve(kind, nil, func(_ call.Outcome, ids []byte) {
			add(wire.Writer(nil).Uint(uint64(n.Self)).Int(n.Cache.Room()).Bytes(ids))
		})
	default:
		n.Host.Serve(kind, about, func(_ call.Outcome, own []byte) { add(own) })
	}
}
