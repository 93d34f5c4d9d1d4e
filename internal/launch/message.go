package launch

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/relay"
)

// A stage is a step in a host's start.
type stage string

const (
	reachable stage = "reachable" // a shell runs there, in the Slurm step that the detail numbers, if any
	listening stage = "listening" // its agent has opened its ports, and waits for the job's description
	ready     stage = "ready"     // ranks may start
	failed    stage = "failed"

	// These are no stages. harmed says that the job must fail, and why. It is for what happens outside an agent's control.State.
	harmed stage = "harmed"
	// inState has a piece of that.
	inState stage = "state"
)

// A tag marks a launch's messages, among whatever else a scheduler, a login script or a node prints. It is
// the random name of the launch's directory, so no file that a node's log names can have been given it.
type tag string

func tagOf(dir string) tag { return tag(filepath.Base(dir)) }

// A message is a host's report that it has reached a stage.
type message struct {
	stage  stage
	host   string
	detail string
}

func (t tag) line(m message) string {
	return fmt.Sprintf("@%s %s %s %s", t, m.stage, m.host, strings.ReplaceAll(m.detail, "\n", "; "))
}

func (t tag) parse(line string) (m message, ok bool) {
	_, line, ok = strings.Cut(line, "@"+string(t)+" ")
	word, line, _ := strings.Cut(line, " ")
	m.stage = stage(word)
	m.host, m.detail, _ = strings.Cut(line, " ")
	return m, ok
}

// A reservation is what an agent holds for the job. As JSON, it is the detail of its listening message.
type reservation struct {
	job.Address
	RelayPort int
	// Base says that the user's usual scratch.Base is theirs on the host.
	Base bool
	// Stable says that the host holds the directory of the user's stable prefix.
	Stable bool
	// Partner is the host with which it has tried its Faster networks, if any.
	Partner string
	Faster  []relay.Network
}

func (o reservation) String() string {
	text, _ := json.Marshal(o) // never fails
	return string(text)
}

func (o reservation) network(name string) (relay.Network, bool) {
	if i := slices.IndexFunc(o.Faster, func(n relay.Network) bool { return n.Name == name }); i >= 0 {
		return o.Faster[i], true
	}
	return relay.Network{}, false
}
