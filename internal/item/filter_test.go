package item

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFilterRulesOutOnlyWhatItsListingDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	letters := strings.Fields("a A k K s . _ .snap shot é É \u212a")
	for range 2000 {
		alphabet := letters[:1+random.IntN(len(letters))]
		word := func(of []string) string { return of[random.IntN(len(of))] + of[random.IntN(len(of))] }
		var l Listing
		for range random.IntN(8) {
			l = append(l, Name{Name: word(alphabet)})
		}
		slices.SortFunc(l, func(a, b Name) int { return strings.Compare(a.Name, b.Name) })
		l = slices.Compact(l)
		f := l.Filter()
		for range 50 {
			name := word(letters)
			require.True(t, l.RulesOut(name) || !f.RulesOut([]byte(name)), "%q in %v", name, l)
		}
	}
}

func TestAFilterRulesOutNearlyEveryMissingName(t *testing.T) {
	for _, names := range []int{0, 16, 20_000} {
		l := make(Listing, names)
		for i := range l {
			l[i].Name = fmt.Sprintf("lib%d.so", i)
		}
		f, passed := l.Filter(), 0
		for i := range 10_000 {
			if !f.RulesOut(fmt.Appendf(nil, "lib%d.so", names+i)) {
				passed++
			}
		}
		assert.Less(t, passed, 100, names)
	}
}
