package launch

import (
	"kestrel.example/treecache/internal/launch/fanout"
	"kestrel.example/treecache/internal/site/handover"
)

// A request opens each connection to a listener. It has one field set.
type request struct {
	// Compare asks for a likeness, about the launch with that directory.
	Compare string
	// Claim leaves the connection to the listener's voter.
	Claim bool
	// Agents starts one here, and on the hosts that are reached through this one.
	Agents *agentOrder
	// Handover leaves the connection to the listener's handover.Server.
	Handover *handover.Request
	// Question is answered by a reply.
	Question *question
	// Rejoin is answered by the agent's lines. Its Text is a line of orders.
	Rejoin *question
	// Describe asks for the job's own cache, and Start has a voter start that if there is none. The
	// reply has an ownCache, or is empty if the caller should ask again.
	Describe, Start *FirstUse
	// Join says that the job's own cache has begun without this host. It is answered by true.
	Join bool
	// Tree leaves the connection to the listener's control.Tree.
	Tree bool
	// Note is for the job's record, as in NoteInRecord. It is answered by true.
	Note *note
	// Halt is for rpc.Job.Halt. It is answered by true.
	Halt *note
}

type note struct{ Reason string }

// A likeness tells a launcher whether listeners can serve it.
type likeness struct {
	// Program is the hash of the listener's, which is the only one that it starts.
	Program string
	// SameTmp says that it sees the launcher's directory, as it does not if steps have a private /tmp.
	SameTmp bool
	Groups  []int
}

// An agentRequest is all that a listener needs to start an agent.
type agentRequest struct {
	Program, Dir, Pass string
	Settings           AgentSettings
	// SitePrefix and Lasting are those of the job.Spec, and Holds says that the root may hold ranks for their input.
	SitePrefix, Lasting, Holds bool
	// Groups are those that the agent must have.
	Groups []int
	// Use is what a Lasting cache was planned from. If its starter is lost, the next plans from the same.
	Use *FirstUse
}

type agentOrder = fanout.Order[agentRequest]

// A question is for the agent in Dir.
type question struct{ Dir, Text string }

// A reply has a Failure, or else the Answer.
type reply struct {
	Answer  []byte
	Failure string
	// Progresses says that the job's own cache is being planned, and that this is not stalled.
	Progresses bool
}

func replyOf(answer []byte, err error) reply {
	if err != nil {
		return reply{Failure: err.Error()}
	}
	return reply{Answer: answer}
}
