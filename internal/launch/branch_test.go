package launch

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/launch/fanout"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/launch/relay"
)

const login = 200 * time.Millisecond

// A mockLaunch is a launcher's spawner among mockHosts, on a simulated clock.
type mockLaunch struct {
	*mockHosts
	names []string
	input *fanout.Log
	ended chan struct{}

	heardMu sync.Mutex
	// heard counts the lines of each stage and host.
	heard map[stage]map[string]int
}

// simulate calls test once so many hosts have begun to start.
func simulate(t *testing.T, count int, m *mockHosts, test func(*testing.T, *mockLaunch)) {
	synctest.Test(t, func(t *testing.T) {
		l := &mockLaunch{mockHosts: m, input: fanout.NewLog(), ended: make(chan struct{})}
		l.heard = map[stage]map[string]int{inState: {}, reachable: {}, listening: {}, ready: {}, lost: {}}
		var members []member
		for place := range count {
			l.names = append(l.names, fmt.Sprint("n", place))
			members = append(members, member{Target: hosts.Target{Name: l.names[place]}, Place: place})
		}
		world, end := context.WithCancel(context.Background())
		w := &spawner{
			branch: branch{Dir: "launch", Bootstrap: []string{"sh", "-c", "script", "treecache", "launch"}, Tree: relay.NewTree([]string{"seed"}, l.names)},
			input:  l.input, open: m.openFrom(world, "launcher"), heard: map[string]stage{}, canReach: true,
			output: func(line string) {
				said, _ := tagOf("launch").parse(line)
				l.heardMu.Lock()
				defer l.heardMu.Unlock()
				l.heard[said.stage][said.host]++
			},
		}
		go func() {
			defer close(l.ended)
			w.reach(world, deal(members, mostLeaves, launchersBranches))
		}()
		defer time.Sleep(time.Minute) // for all to notice the end
		defer end()
		test(t, l)
	})
}

func (l *mockLaunch) count(s stage) int {
	l.heardMu.Lock()
	defer l.heardMu.Unlock()
	return len(l.heard[s])
}

// await returns how long it has taken for so many hosts to reach a stage.
func (l *mockLaunch) await(t *testing.T, s stage, count int) time.Duration {
	began := time.Now()
	for synctest.Wait(); l.count(s) < count; synctest.Wait() {
		require.Less(t, time.Since(began), time.Minute, "%d of %d hosts are %s", l.count(s), count, s)
		time.Sleep(login / 2)
	}
	return time.Since(began)
}

// start returns how long it takes for so many hosts to be ready.
func (l *mockLaunch) start(t *testing.T, count int) time.Duration {
	took := l.await(t, listening, count)
	_, _ = io.WriteString(l.input, `{"Key":""}`+"\n")
	return took + l.await(t, ready, count)
}

// stop checks that each of the live hosts has had just one agent, which was heard to be ready once and is told to stop.
func (l *mockLaunch) stop(t *testing.T) {
	_, _ = io.WriteString(l.input, "stop\n")
	l.input.End()
	synctest.Wait()
	wrong := slices.DeleteFunc(slices.Clone(l.names), func(name string) bool {
		h := l.get(name)
		return h.dead || h.starts == 1 && h.stopped && l.heard[ready][name] == 1
	})
	assert.Empty(t, wrong)
}

// mostCommands returns the most that any host but the launcher's has run at once.
func (l *mockLaunch) mostCommands() (most int) {
	for _, name := range l.names {
		most = max(most, l.get(name).mostCommands)
	}
	return most
}

func TestALargeJobStartsWithFewCommandsOnAnyMachine(t *testing.T) {
	for _, count := range []int{10624, 20000} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			m := &mockHosts{login: login, late: 2 * time.Second}
			dead := []string{"n0", "n1", "n8", "n40", "n41", "n100", "n200", "n900", "n5000", "n10000"} // the first seven would be heads
			for _, name := range dead {
				m.with(name, func(h *mockHost) { h.dead = true })
			}
			simulate(t, count, m, func(t *testing.T, l *mockLaunch) {
				took := l.start(t, count-len(dead))
				l.stop(t)
				<-l.ended
				t.Logf("ready after %v; %d commands on the launcher's machine, and at most %d on another", took, l.get("launcher").mostCommands, l.mostCommands())
				assert.Less(t, took, 10*time.Second)
				assert.LessOrEqual(t, l.get("launcher").mostCommands, 2*launchersBranches+len(dead))
				assert.LessOrEqual(t, l.mostCommands(), 2*mostLeaves+len(dead))
			})
		})
	}
}

func TestASmallJobHasNoSpawnerButTheLaunchers(t *testing.T) {
	simulate(t, mostLeaves, &mockHosts{login: login}, func(t *testing.T, l *mockLaunch) {
		assert.Equal(t, login, l.start(t, mostLeaves))
		l.stop(t)
		assert.Zero(t, l.mostCommands())
	})
}

// In a job of 1,000 hosts, n0 heads one of the launcher's branches, and n8 one of n0's.
const topHead, lowerHead, branchedHosts = "n0", "n8", 1000

func TestTheNextHostTakesOverFromALostHead(t *testing.T) {
	for fault, inflict := range map[string]func(*mockHost){
		"dies":              func(h *mockHost) { h.dead = true },
		"loses its spawner": func(h *mockHost) { go h.killSpawner() },
	} {
		for _, heads := range [][]string{{topHead}, {lowerHead}, {topHead, lowerHead}} {
			t.Run(fmt.Sprint(heads, " ", fault), func(t *testing.T) {
				simulate(t, branchedHosts, &mockHosts{login: login}, func(t *testing.T, l *mockLaunch) {
					l.start(t, branchedHosts)
					for _, name := range heads {
						require.NotZero(t, l.get(name).commands)
						l.with(name, inflict)
					}
					time.Sleep(2 * (mostMissed + 1) * aliveEvery)
					assert.Zero(t, l.count(lost))
					assert.LessOrEqual(t, l.get("launcher").mostCommands, 2*launchersBranches+2)
					l.stop(t)
				})
			})
		}
	}
}

func TestAHeadThatDiesDuringTheStartCostsOnlyItself(t *testing.T) {
	for logins := range 6 {
		simulate(t, branchedHosts, &mockHosts{login: login}, func(t *testing.T, l *mockLaunch) {
			time.Sleep(time.Duration(logins)*login + login/2)
			l.with(topHead, func(h *mockHost) { h.dead = true })
			time.Sleep((firstMissed + 2*mostMissed) * aliveEvery)
			l.start(t, branchedHosts-1)
			l.stop(t)
		})
	}
}

func TestAHeadWhoseShellReachesNobodyIsReplaced(t *testing.T) {
	for _, m := range []*mockHosts{{login: login, refusing: topHead}, {login: login, hanging: topHead}, {login: login, hanging: lowerHead}} {
		simulate(t, branchedHosts, m, func(t *testing.T, l *mockLaunch) {
			assert.Less(t, l.start(t, branchedHosts), lateWait)
			assert.Zero(t, l.count(lost))
			l.stop(t)
		})
	}
}

func TestAHostThatHasLostAReadyAgentGetsNoOther(t *testing.T) {
	const rebooted = "n48"
	simulate(t, branchedHosts, &mockHosts{login: login}, func(t *testing.T, l *mockLaunch) {
		l.start(t, branchedHosts)
		l.with(topHead, func(h *mockHost) { h.dead = true })
		l.with(rebooted, func(h *mockHost) { h.streams, h.stage = 0, "" })
		l.await(t, lost, 1)
		assert.Equal(t, map[string]int{rebooted: 1}, l.heard[lost])
		assert.Equal(t, 1, l.get(rebooted).starts)
	})
}

func TestSlowLoginsAddFewCommands(t *testing.T) {
	simulate(t, branchedHosts, &mockHosts{login: 2500 * time.Millisecond}, func(t *testing.T, l *mockLaunch) {
		l.start(t, branchedHosts)
		l.stop(t)
		assert.LessOrEqual(t, l.get("launcher").mostCommands, 4*launchersBranches)
	})
}

func TestANewSpawnerOutwaitsAShellThatIsStillFetchingTheProgram(t *testing.T) {
	dir := t.TempDir() + "/launch"
	require.NoError(t, os.Mkdir(dir, 0o700))
	// That shell gives up after twenty waits.
	const sleep = `sleep() { [ $((waits += 1)) -lt 20 ] || rmdir "$0"; }; `
	output, err := exec.Command("/bin/sh", "-c", sleep+attachScript, dir, "attached", "echo", "started afresh").CombinedOutput()
	assert.NoError(t, err)
	assert.Equal(t, "started afresh\n", string(output))
}
