package launch

import (
	"fmt"
	"strings"
)

// A stage is how far a host has come.
type stage string

const (
	called stage = "called" // it can be reached, and has made its directory
	here   stage = "here"   // its agent waits for the job file
	ready  stage = "ready"  // ranks may start
	failed stage = "failed"
)

// tag tells messages from whatever else a scheduler, a login script or a node prints.
const tag = "@treecache"

// stopLine is the launcher's last word to an agent.
const stopLine = "stop\n"

// A message is a host's word that it has reached a stage.
type message struct {
	stage  stage
	host   string
	detail string
}

func (m message) String() string {
	return fmt.Sprintf("%s %s %s %s", tag, m.stage, m.host, strings.ReplaceAll(m.detail, "\n", "; "))
}

func parseMessage(line string) (m message, ok bool) {
	_, line, ok = strings.Cut(line, tag+" ")
	word, line, _ := strings.Cut(line, " ")
	m.stage = stage(word)
	m.host, m.detail, _ = strings.Cut(line, " ")
	return m, ok
}
