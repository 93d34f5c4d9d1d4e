package launch

// A request opens each connection to a listener. It has one field set.
type request struct {
	// Compare asks for a likeness, about the launch with that directory.
	Compare string
	// Claim leaves the connection to the listener's voter.
	Claim bool
	// Agent starts one, whose standard streams are the rest of the connection.
	Agent *agentRequest
	// Question is answered by a reply.
	Question *question
	// Rejoin is answered by the agent's lines. Its Text is the last word.
	Rejoin *question
	// Describe asks a voter for the job's own cache, and has it start that if there is none. The
	// reply has an ownCache, or is empty if the caller should ask again.
	Describe *FirstUse
	// Join says that the job's own cache has begun without this host. It is answered by true.
	Join bool
}

// A likeness tells a launcher whether listeners can serve it.
type likeness struct {
	// Program is the hash of the listener's, which is the only one that it starts.
	Program string
	// SameTmp says that it sees the launcher's directory, as it does not if steps have a private /tmp.
	SameTmp bool
}

// An agentRequest is all that a listener needs to start an agent.
type agentRequest struct {
	Program, Dir, Pass string
	Settings           AgentSettings
	// Sources are the relays from which it fetches the description.
	Sources []string
	// SitePrefix and Lasting are those of the job.Spec, and Holds says that the root may hold ranks for their input.
	SitePrefix, Lasting, Holds bool
}

// A question is for the agent in Dir.
type question struct{ Dir, Text string }

// A reply has a Failure, or else the Answer.
type reply struct {
	Answer  []byte
	Failure string
}

func replyOf(answer []byte, err error) reply {
	if err != nil {
		return reply{Failure: err.Error()}
	}
	return reply{Answer: answer}
}
