package ledger

import (
	"slices"

	"kestrel.example/treecache/internal/topology"
)

// A deposed leader's last grants may survive in its successor's log, which must
// count them as used. The former leader knows better: it used none that it had not
// committed. So it reports the mark up to which it had, and the rest are refunded.
// A partition that has healed has then cost no fetch that was not made.

// sendReports sends the leader what is owed, now and then until it answers.
func (c *Core) sendReports(leader topology.Node) {
	if c.now >= c.reportAt {
		c.reportAt = c.now + retryAfter
		for _, report := range c.reports {
			c.send(leader, message{kind: settle, prev: report})
		}
	}
}

func (c *Core) onSettle(from topology.Node, report mark) {
	if c.serving() && report.term < c.round.term {
		c.settle(report)
		c.send(from, message{kind: settled, prev: report})
	}
}

func (c *Core) onSettled(report mark) {
	c.reports = slices.DeleteFunc(c.reports, func(m mark) bool { return m == report })
}

func (c *Core) settleOwnReports() {
	for _, report := range c.reports {
		c.settle(report)
	}
	c.reports = nil
}

// settle refunds the grants of a report's term that follow its mark. The entry that
// bars a second refund goes first, since the rest may be lost with this leader.
func (c *Core) settle(report mark) {
	var refunds []byte
	for _, e := range c.log.entries(report.end, c.log.shared([]mark{{report.term, c.log.end()}})) {
		if of, grants := e.count(); e.kind() == entryCount && grants > 0 {
			refunds = append(refunds, countEntry(of, -grants)...)
		}
	}
	if len(refunds) > 0 && !c.index.settled[report.term] {
		_ = c.append(append(termEntry(entrySettled, report.term, ""), refunds...)) // or else they stay counted
	}
}
