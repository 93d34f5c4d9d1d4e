package sim

import "kestrel.example/treecache/internal/ledger"

// A sharedLog is one memory for the ledgers of all followers, since the logs of 9,600 nodes
// would take 20 GB. Under one leader, each log is a prefix of the same bytes. Only the header,
// which says how much of them a node has, is its own.
type sharedLog struct{ memory []byte }

// A share is a ledger.Region in a sharedLog.
type share struct {
	*sharedLog
	header []byte
}

// join returns a share that starts as an empty Region does.
func (l *sharedLog) join(empty ledger.Region) *share {
	if l.memory == nil {
		l.memory = make([]byte, 64*MiB)
	}
	return &share{l, empty.Grow(0)}
}

func (s *share) Grow(int) []byte { return s.memory }

// borrowLog puts the node's header in place, if it shares its log.
func (n *node) borrowLog() (giveBack func()) {
	s, ok := n.memory.(*share)
	if !ok {
		return func() {}
	}
	if n.leader != nil && n.leader.self != 0 {
		n.Fatal("a job that shares one log has changed its root")
	}
	copy(s.memory, s.header)
	return func() { copy(s.header, s.memory) }
}
