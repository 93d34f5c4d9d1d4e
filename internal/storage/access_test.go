package storage

import (
	"encoding/binary"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// giveNobody sets an ACL that gives the user nobody some rights, and others some.
func (s site) giveNobody(name string, rights, others uint16) {
	acl := item.ACL{
		{Tag: item.ACLOwner, Rights: rights | others | 2}, {Tag: item.ACLUser, Rights: rights, ID: nobody}, {Tag: item.ACLOwningGroup},
		{Tag: item.ACLMask, Rights: rights | others}, {Tag: item.ACLOthers, Rights: others},
	}
	require.NoError(s, os.Chown(s.at(name), 0, 12345))
	require.NoError(s, unix.Setxattr(s.at(name), item.ACLAttribute, acl.Encode(), 0))
}

func TestRightsGivenByAnACLAreKeptBesideTheTrueMode(t *testing.T) {
	s := onTmpfs(t)
	s.write("d/a", "a")
	s.giveNobody("d", 5, 0)
	s.giveNobody("d/a", 4, 0)
	becomeNobody(s)
	j := s.start()
	assert.EqualValues(t, 0o750, j.stat("d").Mode&0o777)
	assert.EqualValues(t, unix.R_OK|unix.X_OK, j.stat("d").Granted)
	assert.False(t, j.stat("d").ByName)
	assert.EqualValues(t, 0o640, j.stat("d/a").Mode&0o777)
	assert.EqualValues(t, unix.R_OK, j.stat("d/a").Granted)
	j.gives("d/a", "a")
}

func TestDenialThatTheModeContradictsPasses(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("d/denied", "b")
	j := faultyJob(s)
	j.changeRoot() // to one that has no file open
	j.impatient()
	q.denials.Store(1 << 30)
	_, smallErr := j.read("d/small")
	_, largeErr := j.read("d/large")
	_, listErr := j.names("d/sub")
	for _, err := range []error{smallErr, largeErr, listErr, j.alone("d/denied")} {
		assertPassing(t, err)
		assert.ErrorIs(t, err, ErrNothingRead)
		assert.ErrorContains(t, err, "though its permissions allow it")
	}
	q.denials.Store(3)
	j.everythingWorks()
	j.gives("d/denied", "b")
}

func TestDenialByAnACLOnSharedStorageIsAnAnswer(t *testing.T) {
	s := onTmpfs(t)
	s.write("a", "a")
	s.giveNobody("a", 0, 4)
	becomeNobody(s)
	j := s.plan(Config{})
	j.mounts.table[j.top].class = shared
	j.refuses("a", unix.EACCES)
}

func TestOnlyAnNFS4RuleThatDeniesByNameExplainsADenial(t *testing.T) {
	rule := func(kind, rights uint32, who string) []byte {
		b, err := binary.Append(nil, binary.BigEndian, []uint32{kind, 0, rights, uint32(len(who))})
		require.NoError(t, err)
		return append(append(b, who...), make([]byte, -len(who)&3)...)
	}
	acl := append(append([]byte{0, 0, 0, 3}, rule(0, 0x21, "owner@lab")...), rule(1, 0x21, "EVERYONE@")...)
	assert.False(t, deniesByName(acl, unix.R_OK))
	acl = append(acl, rule(1, 0x1, "4242")...)
	assert.True(t, deniesByName(acl, unix.R_OK))
	assert.False(t, deniesByName(acl, unix.X_OK))
	assert.False(t, deniesByName(acl[:len(acl)-9], unix.R_OK))
}
