package helper

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyIDsThatAreLentToContainersAreSubordinate(t *testing.T) {
	const subuid = "# a comment\nann:100000:65536\nbroken\n1001:300000:10"
	for uid, want := range map[int]bool{0: false, 1001: false, 99999: false, 100000: true, 165535: true, 165536: false, 300009: true, 300010: false} {
		assert.Equal(t, want, isSubordinate(uid, subuid), uid)
	}
}
