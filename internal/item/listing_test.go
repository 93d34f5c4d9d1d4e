package item

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAListingRulesOutOnlyNamesThatItHasInNoCase(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	name := func() string {
		letters := make([]byte, 1+random.IntN(4))
		for i := range letters {
			letters[i] = "aAzZ_@`1"[random.IntN(8)]
		}
		return string(letters)
	}
	for range 200 {
		var names Dirents
		for range random.IntN(100) {
			names = append(names, Name{Name: name()})
		}
		for listing, sought := names.Listing(), 0; sought < 100; sought++ {
			want := name()
			has := slices.ContainsFunc(names, func(n Name) bool { return strings.EqualFold(n.Name, want) })
			require.Equal(t, !has, listing.RulesOut(want), "%q in %v", want, listing)
		}
	}
}
