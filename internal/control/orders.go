package control

import (
	"encoding/json"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
)

// Orders are all that the launcher has to tell. Every host gets them, so they do not change for what happens on each host of a job that goes well.
type Orders struct {
	Seq uint64
	// Barrier has each host send its state, which shows that it has told of all that came before.
	Barrier uint64 `json:",omitempty"`
	// RefuseRanks has each host start no more ranks before it sends that state. Last orders that wait for ranks lift it.
	RefuseRanks bool `json:",omitempty"`
	// Passed is the latest barrier that runs have waited for and that is over. Gap is why they now fail, unless they wrap their ranks.
	Passed uint64 `json:",omitempty"`
	Gap    string `json:",omitempty"`
	// Rulings answer State.Errors and State.Ending.
	Rulings map[job.RunID]Ruling `json:",omitempty"`
	// Awaited are the hosts without whose last state the job will fail. So they may give errors even if they are cut off.
	Awaited Places `json:",omitempty"`
	// Witnesses are to look whether storage fails, each time that Doubts grows.
	Witnesses []string `json:",omitempty"`
	Doubts    int      `json:",omitempty"`
	End       Ending   `json:",omitempty"`
}

// LaunchersRun stands for the launcher's own command, inside of which all processes are.
const LaunchersRun job.RunID = "*"

// A Ruling says whether a run will exit with an error for the errors that hosts tell of. If not, the launcher takes none for it.
type Ruling struct {
	Failing bool
	// Why, if set, is for the host of the run, which is to fail it.
	Why string
}

// An Ending says when agents are to end.
type Ending string

const (
	// Now does not wait for ranks.
	Now Ending = "now"
	// AfterRanks waits for the job's last rank.
	AfterRanks Ending = "after ranks"
	// AfterLeftovers is AfterRanks for a launch on a site's prefix whose command has ended by itself, and was not cancelled.
	AfterLeftovers Ending = "after leftovers"
	// ifIdle comes from another host, which has found that no host has ranks.
	ifIdle Ending = "if idle"
)

// A line of orders begins with one of these, so that a shell that is still fetching the program can tell whether the launch has ended.
const (
	GoOnMark = "+"
	EndMark  = "stop"
)

// Line returns o as hosts read it.
func (o Orders) Line() string {
	text, _ := json.Marshal(o) // never fails
	if o.End != "" {
		return EndMark + string(text) + "\n"
	}
	return GoOnMark + string(text) + "\n"
}

// ParseOrders undoes Line. The EndMark alone means Now.
func ParseOrders(line string) (o Orders, ok bool) {
	line = strings.TrimSpace(line)
	if line == EndMark {
		return Orders{End: Now}, true
	}
	mark, text, _ := strings.Cut(line, "{")
	if mark != GoOnMark && mark != EndMark {
		return o, false
	}
	err := json.Unmarshal([]byte("{"+text), &o)
	return o, err == nil
}

// Places is a set of hosts, by their places in the job. It lists where each range of them begins and ends, so it is short if most or few are in it.
type Places []int

// PlacesWhere returns those of so many hosts that match.
func PlacesWhere(hosts int, match func(place int) bool) (p Places) {
	for place := range hosts {
		if inRange := len(p)%2 == 1; match(place) != inRange {
			p = append(p, place)
		}
	}
	return p
}

// Has reports whether place is in p.
func (p Places) Has(place int) bool {
	passed, _ := slices.BinarySearch(p, place+1)
	return passed%2 == 1
}
