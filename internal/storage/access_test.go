package storage

import (
	"encoding/binary"
	"os"
	"testing"
	"time"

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

func TestAStallDoesNotUseUpThePatienceForADenial(t *testing.T) {
	t.Parallel()
	const patience = time.Hour
	goesOn := func(failure error, lasted, paused time.Duration) bool {
		c := &call{Reader: &Reader{patience: patience}, ctx: t.Context(), giveUp: time.Now().Add(patience - lasted), paused: paused}
		return c.backOff(failure)
	}
	assert.True(t, goesOn(errUnexplained, patience, patience/10))
	assert.False(t, goesOn(errUnexplained, patience, patience))
	assert.False(t, goesOn(errUnexplained, 2*patience, patience/10))
	assert.False(t, goesOn(unix.EIO, patience, patience/10))
}

func TestAnOutageIsWaitedOutForMostOfTheDeadline(t *testing.T) {
	t.Parallel()
	const patience = time.Hour
	goesOn := func(errno unix.Errno, lasted time.Duration) bool {
		r := &Reader{patience: patience, config: Config{Deadline: 3 * patience}}
		return (&call{Reader: r, ctx: t.Context(), giveUp: time.Now().Add(patience - lasted)}).backOff(&opError{"stat", "/file", errno})
	}
	assert.True(t, goesOn(unix.EIO, patience*3/2))
	assert.False(t, goesOn(unix.EIO, 2*patience))
	assert.False(t, goesOn(unix.ESTALE, patience*3/2))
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

func TestAnNFS4ACLExplainsADenialUnlessItSurelyAllows(t *testing.T) {
	type rule struct {
		kind, flags, rights uint32
		who                 string
	}
	u, e := user{uid: 7, groups: []int{20, 30}}, item.Entry{UID: 1, GID: 20}
	for i, c := range []struct {
		rules []rule
		want  bool
	}{
		{[]rule{{0, 0, 0x21, "OWNER@"}, {0, 0, 0x21, "GROUP@"}, {1, 0, 0x21, "EVERYONE@"}}, true},
		{[]rule{{0, 0, 0x21, "OWNER@"}, {0, 0, 0x21, "8"}, {0, 0, 0x80, "GROUP@"}, {0, 0, 0x80, "EVERYONE@"}}, false},
		{[]rule{{1, 0, 0x1, "ann@lab"}, {0, 0, 0x21, "EVERYONE@"}}, false},
		{[]rule{{1, 8, 0x1, "7"}, {1, 0, 0x20, "7"}, {1, 0, 0x1, "30"}, {0, 0x40, 0x1, "30"}}, true},
		{[]rule{{0, 0, 0x1, "ann@lab"}}, false},
	} {
		acl := []byte{0, 0, 0, byte(len(c.rules))}
		for _, r := range c.rules {
			var err error
			acl, err = binary.Append(acl, binary.BigEndian, []uint32{r.kind, r.flags, r.rights, uint32(len(r.who))})
			require.NoError(t, err)
			acl = append(append(acl, r.who...), make([]byte, -len(r.who)&3)...)
		}
		assert.Equal(t, c.want, u.mayByNFS4ACL(e, acl, unix.R_OK), i)
	}
}

func TestAProgramThatAnACLSharesIsReadOnANoexecMount(t *testing.T) {
	s := onTmpfs(t)
	require.NoError(t, unix.Mount("", s.top, "", unix.MS_REMOUNT|unix.MS_NOEXEC, ""))
	s.write("tool", "text")
	s.giveNobody("tool", 5, 0)
	becomeNobody(s)
	j := s.plan(Config{})
	j.mounts.table[j.top].class = shared
	j.impatient()
	j.gives("tool", "text")
}

func TestRightsThatAnACLWithholdsAreInTheEntry(t *testing.T) {
	s := onTmpfs(t)
	s.write("d/a", "a", "program", "a", "readable", "a", "empty", "", "open", "a")
	for name, rights := range map[string]uint16{"d": 0, "program": 0, "readable": 4, "empty": 0, "open": 5} {
		s.giveNobody(name, rights, 5)
	}
	becomeNobody(s)
	j := s.start()
	for name, withheld := range map[string]uint8{"d": 5, "program": 5, "readable": 1, "empty": 5, "open": 0} {
		assert.Equal(t, withheld, j.stat(name).Withheld, name)
	}
	j.gives("readable", "a")
	j.refuses("d/a", unix.EACCES)
}

func TestAPassingDenialLeavesASmallFileInTheFormThatItHad(t *testing.T) {
	t.Parallel()
	q := &quirks{}
	s := onQuirks(t, q)
	s.write("a", "a")
	j := s.start()
	for _, again := range []bool{false, true} {
		q.denials.Store(4)
		_, e, err := j.Reader.ask(EntryRequest{Path: j.abs("a"), Parent: j.stat("."), Inline: true, Again: again}, NewBuffer())
		require.NoError(t, err)
		assert.Equal(t, again, e.Inline)
	}
}

func TestALocalDenialThatTheModeContradictsPasses(t *testing.T) {
	t.Parallel()
	s := onDisk(t)
	s.write("a", large)
	s.chmod("a", 0o644)
	j := s.start()
	e := j.stat("a")
	h := j.handles.get(j.abs("a"), false)
	defer h.release()
	assertPassing(t, (&call{Reader: j.Reader, ctx: t.Context()}).denial(h.path, h, e, unix.R_OK))
}
