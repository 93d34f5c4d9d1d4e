package owned

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAGroupIsPrivateOnlyIfNobodyElseCanBeInIt(t *testing.T) {
	const ann, student = "ann:x:1000:1001::/:/bin/sh\n", "bo:x:1002:1001::/:/bin/sh\n"
	for _, c := range []struct {
		user, group, local string
		private            bool
	}{
		{ann, "ann:x:1001:", ann, true},
		{ann, "ann:x:1001:ann", ann, true},
		{"ann:*:7000:7000::/:", "ann:*:7000:", "", true},
		{ann, "ann:x:1001:bo", ann, false},
		{ann, "ann:x:1001:", ann + student, false},
		{ann, "ann:x:2000:", ann, false},
		{ann, "lab:x:1001:", ann, false},
		{ann, "ann:x:1001:", "", false},
		{"", "", "", false},
	} {
		assert.Equal(t, c.private, isPrivateGroup(strings.Split(c.user, ":"), strings.Split(c.group, ":"), c.local), "%+v", c)
	}
}
