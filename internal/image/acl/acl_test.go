package acl

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnNFS4ACLNarrowsAModeRuleByRule(t *testing.T) {
	says := func(kind, flags, rights uint32, who string) rule {
		return rule{ruleHead{kind, flags, rights, uint32(len(who))}, who}
	}
	const both = readData | execute
	for name, c := range map[string]struct {
		rules []rule
		want  uint32
	}{
		"open":                 {[]rule{says(deny, 0, both, owner), says(allow, 0, both, everyone)}, 0o755},
		"denied by name":       {[]rule{says(deny, 0, readData, "guest@site"), says(allow, 0, both, everyone)}, 0o711},
		"allowed only by name": {[]rule{says(allow, 0, both, "ann@site"), says(allow, 0, execute, group)}, 0o710},
		"denied too late":      {[]rule{says(allow, 0, both, group), says(deny, 0, both, everyone)}, 0o750},
		"for children":         {[]rule{says(deny, inheritOnly, both, "guest@site"), says(allow, 0, both, everyone)}, 0o755},
	} {
		value := encodeNFS4(c.rules)
		rules, err := decodeNFS4(value)
		require.NoError(t, err)
		assert.Equal(t, c.want, list{nfs4: rules}.narrow(0o755), name)
		_, err = decodeNFS4(value[:len(value)-1])
		assert.Error(t, err)
	}
}
