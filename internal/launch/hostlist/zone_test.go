package hostlist

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheZoneOfAnAddressIsAPlainName(t *testing.T) {
	for _, word := range []string{"fe80::1%ib0", "[fe80::1%eth0.100]:2000", "fe80::1%2"} {
		_, err := Parse(word)
		assert.NoError(t, err, word)
	}
	for _, word := range []string{"fe80::1%$(id)", "fe80::1%`id`", "[fe80::1%a|b]:2000", "fe80::1%a'b"} {
		_, err := Parse(word)
		assert.Error(t, err, word)
	}
}
