package status

import (
	"fmt"
	"strings"
)

// A Report is the account of a job that has ended.
type Report struct {
	// Phases follow one another, from the start of the cache.
	Phases []Phase `json:"phases"`
	Summary
}

// A Phase is a stretch of a job's time.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
}

// String gives the report to a person, in a few lines at any size.
func (r Report) String() string {
	var out sheet
	heading := []string{count(r.Nodes, "node")}
	for _, p := range r.Phases {
		heading = append(heading, fmt.Sprintf("%s %.2f s", p.Name, p.Seconds))
	}
	fmt.Fprintln(&out, strings.Join(heading, ", "))
	r.load(&out)
	r.trouble(&out)
	return out.String()
}
