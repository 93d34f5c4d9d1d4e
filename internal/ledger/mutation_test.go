package ledger

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A mutation puts a fault into the package's source. Each edit is a file, some text in it, and what replaces that.
type mutation struct {
	fault, search string
	edits         [][3]string
}

// The first seven faults were once in the ledger.
var mutations = []mutation{
	{"a rebooted node 0 begins the first term again", "first-term", [][3]string{
		{"election.go", " && c.log.standing() == Voter", ""},
		{"election.go", "c.log.voter() && sum.voters >= quorum", "sum.voters >= quorum"},
	}},
	{"a vote outlives a reboot, since admission logs nothing", "four", [][3]string{
		{"recovery.go", "c.append(newEntry(entryAdmit, m.data)) == nil", "c.serving() && c.round.founders == \"\""},
		{"recovery.go", "c.leader.admitEnd = c.log.end()", "c.replicate(); c.round.founders = string(m.data)"},
		{"leader.go", "c.settleOwnReports()", "if token := c.round.founders; token != \"\" && !c.round.voter { c.replicate(); c.round.founders, c.round.voter = token, true }"},
		{"core.go", "c.findAdmission(r)", "if r.voter && c.log.has(r.last) { c.findFounder(r) }"},
	}},
	{"a round from before a reboot admits the node", "two-reboots", [][3]string{
		{"recovery.go", " && string(e.body()) == c.token()", ""},
	}},
	{"a round that admits all is held up", "held", [][3]string{
		{"core.go", "c.findAdmission(r)", "if r.committed == 0 && c.log.has(r.last) { c.log.store(wordStanding, int(admitted)) }"},
	}},
	{"the best log that is left admits all", "two-reboots", [][3]string{
		{"election.go", "case c.round.kind == vote && majority:", "case c.round.kind == vote && (majority || everyone):\nc.log.store(wordStanding, int(admitted))"},
		{"core.go", "c.findAdmission(r)", "if r.committed == 0 && c.log.has(r.last) { c.log.store(wordStanding, int(admitted)) }"},
	}},
	// Node 0 records the first term's grants alone. A winner without its vote charges every item a fetch.
	{"a recorder whose log was cut vouches for grants that it has lost", "cut-logs", [][3]string{
		{"leader.go", "l.waiters[0].end <= l.committed;", "(l.waiters[0].end <= l.committed || c.round.term == termOf(1, 0));"},
		{"leader.go", "c.settleOwnReports()", ""},
		{"leader.go", "wanted := len(l.waiters) > 0", "wanted := behind"},
		{"relay.go", "r.kind == preVote && c.pulse == lastHeartbeat", "c.cfg.Self == 0 && c.log.last().term == termOf(1, 0)"},
		{"election.go", "c.win()", "c.round.hears = !sum.idle && c.log.last().term == termOf(1, 0); c.win()"},
		{"election.go", "c.round.term, c.token())", "c.round.term, string(rune(bit(c.round.hears))))"},
		{"index.go", "case entryTerm, entryAdmit:", "case entryTerm: if e[len(e)-1] == 1 { x.counts[counter{0}], x.counts[counter{1}] = count{logged: 1}, count{logged: 1} }"},
	}},
	{"a node that cannot tell whether it has run votes at once", "roll-call", [][3]string{
		{"log.go", "l.standing() >= Voter", "l.standing() >= Unsure"},
	}},

	{"a roll call admits a later process", "held-roll-call", [][3]string{{"recovery.go", "string(token) == own", "string(token[4:]) == own[4:]"}}},
	{"a voter backs a shorter log", "four", [][3]string{{"relay.go", "voter && c.log.last().after(r.last)", "false"}}},
	{"a grant that was used is refunded", "refunds", [][3]string{{"leader.go", "c.log.store(wordUsed, l.committed)", ""}}},
	{"a refund is made twice", "refunds", [][3]string{{"settle.go", " && !c.index.settled[report.term]", ""}}},
	{"a reservation is used before it is committed", "reserves", [][3]string{{"reserve.go", "l.reserved[at].end <= l.committed", "true"}}},
	{"a reservation that was used gives way", "reserves", [][3]string{{"reserve.go", "l.reserved = slices.Delete(l.reserved, at, at+1)", ""}}},
	{"a reservation gives way before it is committed", "reserves", [][3]string{{"reserve.go", "oldest.end > l.committed", "false"}}},
	{"a bypassed relay is counted too", "five-relays", [][3]string{{"relay.go", "c.silent++", "if k.round == c.round.roundID { sum = k.tally }"}}},
}

// A search that finds nothing proves little, unless it can find these.
func TestSearchFindsEachMutation(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.fault, func(t *testing.T) {
			if searches[m.search].deep && !*deep {
				t.Skip("needs -deep")
			}
			dir, overlay := t.TempDir(), map[string]string{}
			for _, edit := range m.edits {
				from, changed := edit[0], filepath.Join(dir, edit[0])
				if overlay[from] != "" {
					from = changed
				}
				source, err := os.ReadFile(from)
				require.NoError(t, err)
				require.Equal(t, 1, strings.Count(string(source), edit[1]), "%q in %s", edit[1], edit[0])
				require.NoError(t, os.WriteFile(changed, []byte(strings.Replace(string(source), edit[1], edit[2], 1)), 0o600))
				overlay[edit[0]] = changed
			}
			text, err := json.Marshal(map[string]any{"Replace": overlay})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(dir, "overlay"), text, 0o600))
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-timeout=1h", "-overlay", filepath.Join(dir, "overlay"), "-run", "^TestSearch$/^"+m.search+"$", ".", "-deep").CombinedOutput()
			require.Contains(t, string(out), "violation: ", "%s", out)
			t.Logf("%s", out)
		})
	}
}
