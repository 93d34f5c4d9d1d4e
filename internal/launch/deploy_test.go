package launch

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// slowHosts is a transport whose seeds each take a while to start.
type slowHosts struct {
	transport
	delay         time.Duration
	seeds, others []string
}

func (s *slowHosts) startSeed(_ context.Context, f *Fleet, host string, _ []string) {
	s.seeds = append(s.seeds, host)
	time.AfterFunc(s.delay, func() { f.tracker.record(message{listening, host, reservation{}.String()}, time.Now()) })
}

func (s *slowHosts) deploy(_ context.Context, _ *Fleet, _, hosts []string) { s.others = hosts }

func TestTheLauncherTriesMoreSeedsOnlyWhileNoneHasStarted(t *testing.T) {
	for _, c := range []struct {
		hosts int
		delay time.Duration
		seeds int
	}{
		{4, 1900 * time.Millisecond, 2},
		{4, 2100 * time.Millisecond, 3},
		{1000, 1900 * time.Millisecond, 3},
		{1000, time.Minute, 12},
	} {
		synctest.Test(t, func(t *testing.T) {
			var hosts []string
			for i := range c.hosts {
				hosts = append(hosts, "n"+strconv.Itoa(i))
			}
			slow := &slowHosts{delay: c.delay}
			(&Fleet{hosts: hosts, tracker: newTracker(hosts), transport: slow}).deploy(t.Context())
			assert.Len(t, slow.seeds, c.seeds, "%d hosts that start in %v", c.hosts, c.delay)
			assert.ElementsMatch(t, hosts, slices.Concat(slow.seeds, slow.others))
		})
	}
}
