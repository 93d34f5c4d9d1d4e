package launch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hostlist"
)

var epoch = time.Unix(0, 0)

// hear records lines as hosts print them.
func hear(t *testing.T, r *tracker, messages ...message) {
	t.Helper()
	for _, m := range messages {
		parsed, ok := tag("launch").parse("a login banner with no newline" + tag("launch").line(m))
		require.True(t, ok)
		r.record(parsed, epoch)
	}
}

func settled(t *testing.T, r *tracker, goal stage, after time.Duration) bool {
	t.Helper()
	done, err := r.canProceed(goal, epoch.Add(after))
	require.NoError(t, err)
	return done
}

func TestASilentHostIsAwaitedOnceAndMayStillJoin(t *testing.T) {
	r := newTracker([]string{"a", "b", "c"})
	listens := func(host, address string, port int) message {
		return message{listening, host, reservation{Address: job.Address{Host: address, Port: port}}.String()}
	}
	hear(t, r, listens("b", "10.2.0.2", 9001))
	assert.False(t, settled(t, r, listening, time.Hour), "one of three is too few")
	hear(t, r, listens("c", "c", 9000))
	assert.False(t, settled(t, r, listening, stragglerWait/2))
	assert.True(t, settled(t, r, listening, stragglerWait))
	nodes, hosts := r.nodes(Allocation{Hosts: []hostlist.Host{{Name: "a"}, {Name: "b"}, {Name: "c", Port: 7000}}}, 9000, "")
	assert.Equal(t, []job.Address{{Host: "10.2.0.2", Port: 9001}, {Host: "c", Port: 7000}, {Host: "a", Port: 9000}}, nodes)
	assert.Equal(t, []string{"b", "c", "a"}, hosts)

	hear(t, r, message{ready, "b", ""}, message{ready, "c", ""}, listens("a", "a", 9000))
	assert.False(t, settled(t, r, ready, 0), "a host that moves is awaited again")
	hear(t, r, message{ready, "a", ""}, message{reachable, "a", ""})
	assert.True(t, settled(t, r, ready, 0))
	assert.Empty(t, r.explain(ready))
}

func TestAFailedHostIsNotAwaitedAndHalfEndTheLaunch(t *testing.T) {
	r := newTracker([]string{"a", "b", "c", "d"})
	hear(t, r, message{ready, "a", ""}, message{ready, "b", ""}, message{ready, "c", ""},
		message{failed, "d", "no FUSE"}, message{failed, "d", "it ended"}, message{ready, "stranger", ""})
	assert.True(t, settled(t, r, ready, 0))

	hear(t, r, message{failed, "c", "no FUSE"})
	_, err := r.canProceed(ready, epoch)
	assert.EqualError(t, err, "the cache failed on 2 of 4 hosts: c, d: no FUSE")
}

func TestAnExplanationStaysShortAtAnySize(t *testing.T) {
	hosts, err := hostlist.Parse("n[1-9600]")
	require.NoError(t, err)
	assert.Equal(t, "n1, n2, n3 and 9597 more: no answer yet", newTracker(Allocation{Hosts: hosts}.Names()).explain(listening))
}

func TestHostsThatWaitForASpareStepAreAwaitedForAsLongAsItsRoll(t *testing.T) {
	r := newTracker([]string{"a", "b", "c"})
	hear(t, r, message{ready, "a", ""}, message{ready, "b", ""}, message{reachable, "c", ""})
	r.skip(nil, listening, epoch.Add(time.Minute))
	assert.False(t, settled(t, r, listening, time.Minute))
	assert.True(t, settled(t, r, listening, time.Minute+stragglerWait))
}
