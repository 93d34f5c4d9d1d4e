package launch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/launch/relay"
)

func TestOneHostInAHundredMayLackTheFastestNetwork(t *testing.T) {
	choose := func(hosts, broken int) (string, string) {
		var names []string
		reservations := map[string]reservation{}
		for i := range hosts {
			names = append(names, fmt.Sprint("n", i))
			seed := i == hosts-1
			reservations[names[i]] = reservation{Partner: fmt.Sprint("n", hosts-1), Faster: []relay.Network{
				{Name: "bridge0", Mbit: 400_000}, {Name: "hsn0", Mbit: 200_000, Reached: !seed && i >= broken}, {Name: "eth1", Mbit: 25_000, Reached: !seed},
			}}
		}
		return chooseNetwork(names, func(host string) reservation { return reservations[host] })
	}
	name, notice := choose(200, 2)
	assert.Equal(t, "hsn0", name)
	assert.Contains(t, notice, "it does not work on n0, n1")
	name, _ = choose(200, 3)
	assert.Equal(t, "eth1", name)
	name, notice = choose(1, 0)
	assert.Empty(t, name+notice)
}

func TestANetworkIsNotTakenOnTrustForASeedThatNobodyHasTried(t *testing.T) {
	fast := func(reached bool) []relay.Network {
		return []relay.Network{{Name: "hsn0", Mbit: 200_000, Reached: reached}}
	}
	reservations := map[string]reservation{"seed": {Faster: fast(false)}, "slow seed": {Faster: fast(false)}, "child": {Partner: "seed", Faster: fast(true)}}
	name, notice := chooseNetwork([]string{"seed", "slow seed", "child"}, func(host string) reservation { return reservations[host] })
	assert.Empty(t, name)
	assert.Contains(t, notice, "on slow seed")
}
