package peer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/status"
)

// surveyStripe is the tree that surveys follow.
const surveyStripe = 0

// survey puts a question to top and every node below it, and returns their
// lines. A lost node's children are asked in its place.
func (n *node) survey(ctx context.Context, top topology.Node, question []byte) []byte {
	if top != n.self {
		if lines, err := n.call(ctx, top, protocol.OpSurvey, question); err == nil || ctx.Err() != nil {
			return lines
		}
	}
	children := n.topology.Children(top, surveyStripe)
	parts := make([][]byte, len(children)+1)
	var asking sync.WaitGroup
	for i, child := range children {
		asking.Go(func() { parts[i] = n.survey(ctx, child, question) })
	}
	if top == n.self {
		parts[len(children)] = n.line(ctx, question)
	}
	asking.Wait()
	return slices.Concat(parts...)
}

// line answers a survey. For an ID it is the node's number if it has the item
// and empty if not. For anything else it is the node's status.
func (n *node) line(ctx context.Context, question []byte) []byte {
	id, err := protocol.ReadID(question)
	if err != nil {
		text, _ := json.Marshal(n.status(ctx)) // plain data
		return append(text, '\n')
	}
	if !n.store.Lists(id) {
		return []byte("\n")
	}
	return []byte(strconv.Itoa(int(n.self)) + "\n")
}

// holders searches the whole job for an item. It returns some nodes that have
// it, and how many nodes answered.
func (n *node) holders(ctx context.Context, id item.ID) (nodes []topology.Node, answered int) {
	const enough = 6
	lines := n.survey(ctx, n.topology.Head(surveyStripe), protocol.EncodeID(id))
	for line := range bytes.FieldsSeq(lines) {
		if node, err := strconv.Atoi(string(line)); err == nil && n.isNode(node) && len(nodes) < enough {
			nodes = append(nodes, topology.Node(node))
		}
	}
	return nodes, bytes.Count(lines, []byte("\n"))
}

func (n *node) isNode(number int) bool { return 0 <= number && number < n.topology.Nodes() }

// jobStatus gathers every node's status, as JSON.
func (n *node) jobStatus(ctx context.Context) ([]byte, error) {
	nodes := make([]status.Node, n.topology.Nodes())
	for line := range bytes.Lines(n.survey(ctx, n.topology.Head(surveyStripe), nil)) {
		var s status.Node
		if err := json.Unmarshal(line, &s); err == nil && n.isNode(s.Node) {
			nodes[s.Node] = s
		}
	}
	news, _ := n.council.News()
	for i, below := range n.topology.Descendants() {
		s := &nodes[i]
		s.Node, s.Host, s.Descendants = i, n.spec.Nodes[i].Host, below
		s.Ledger = slices.Contains(news.Members, topology.Node(i))
		if s.Root = s.Root && topology.Node(i) == news.Root; s.Root {
			s.Descendants = len(nodes) - 1
		}
	}
	return json.Marshal(status.Job{Nodes: nodes})
}

func (n *node) status(ctx context.Context) status.Node {
	news, _ := n.council.News()
	used, _ := n.store.Used()
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail for this process
	s := status.Node{Node: int(n.self), Up: true, Root: n.council.Leading(), PID: os.Getpid(), Cache: status.Cache{
		Term: news.Term, Connections: len(n.mesh.Peers()), Capacity: n.store.Capacity(), Used: used,
		ReceivedBytes: n.received.Load(), SentBytes: n.sent.Load(), FromKeepers: n.fromKeepers.Load(),
		Suspicions: n.mesh.Suspicions.Load(),
		CPUSeconds: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), PeakMemory: usage.Maxrss << 10,
	}}
	if n.hasRoot.Load() {
		s.Storage = n.root().Status()
	}
	if front := n.front.Load(); front != nil {
		if text, err := front.Call(ctx, protocol.OpReport, nil); err == nil {
			_ = json.Unmarshal(text, &s.Front) // a front that cannot report shows as idle
		}
	}
	return s
}

// order returns the root's record of the items that ranks have used.
func (n *node) order(ctx context.Context) ([]byte, error) {
	switch news, _ := n.council.News(); news.Root {
	case n.self:
		return n.root().Order(), nil
	case topology.None:
		return nil, errors.New("the job has no root just now")
	default:
		return n.call(ctx, news.Root, protocol.OpOrder, nil)
	}
}
