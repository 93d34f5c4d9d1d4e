package supervisor

// A job's nodes take turns to ask storage above the trees in place, so one that finds it failing may speak for all. But it may
// also have lost only its own client. If it has had no rank that could be misled, machines with ranks are asked instead.

// sawOutage is told by the namespace process each time that it finds storage failing.
func (n *Node) sawOutage(why error) {
	n.storageFailed.Store(true)
	if o := n.host.verdict.overseer; o != nil && !n.host.hadRanks.Load() && o.Doubt() {
		return
	}
	n.outageOnce.Do(func() { n.notify("the job will end with an error: %v", why) })
	n.failJob(why)
}

// AskStorage has the nodes look at once whether storage fails above a tree in place.
func (h *Host) AskStorage() { h.Nodes[0].askStorage() }

func (n *Node) askStorage() {
	if keeper := n.keeper.Load(); keeper != nil {
		go keeper.input.Write([]byte{0}) //nolint:errcheck // it may have ended
	}
}
