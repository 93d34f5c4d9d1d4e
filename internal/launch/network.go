package launch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// chooseNetwork returns the name of the fastest network over which hosts reach each other, or "" if their
// names lead to one as good. It also returns what to tell the user, if anything.
//
// Among thousands of hosts some link is always broken, and such a host is of no use to the job anyway.
// So one in a hundred may fail.
func chooseNetwork(hosts []string, reservationOf func(host string) reservation) (name, notice string) {
	type link struct{ host, network string }
	mbit, works := map[string]int{}, map[link]bool{}
	for _, host := range hosts {
		o := reservationOf(host)
		for _, n := range o.Faster {
			if n.Reached {
				works[link{host, n.Name}], works[link{o.Partner, n.Name}] = true, true
				mbit[n.Name] = max(mbit[n.Name], n.Mbit)
			}
		}
	}
	fastestFirst := func(a, b string) int { return cmp.Or(cmp.Compare(mbit[b], mbit[a]), cmp.Compare(a, b)) }
	for _, name := range slices.SortedFunc(maps.Keys(mbit), fastestFirst) {
		without := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool {
			_, has := reservationOf(host).network(name)
			return has && works[link{host, name}]
		})
		taken := fmt.Sprintf("nodes talk over %s (%g Gbit/s), which is faster than where their names lead", name, float64(mbit[name])/1000)
		switch {
		case len(without) == 0:
			return name, taken
		case 100*len(without) <= len(hosts):
			return name, taken + "; it does not work on " + firstFew(without)
		case notice == "":
			notice = fmt.Sprintf("nodes talk where their names lead, since the faster %s does not work on %s", name, firstFew(without))
		}
	}
	return "", notice
}
