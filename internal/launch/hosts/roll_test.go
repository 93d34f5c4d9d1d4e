package hosts

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// A mockSlurm runs steps on a simulated clock. In each step of several hosts, the last task and one in a hundred are late.
type mockSlurm struct {
	late time.Duration
	dead []string

	running sync.WaitGroup
	mu      sync.Mutex // guards the rest
	// steps has the size of each step, and starts how often each host's agent was started.
	steps     []int
	starts    map[string]int
	lost      []string
	lastStart time.Time
}

func (m *mockSlurm) step(r *Roll) {
	const abortTime = 20 * time.Second
	r.Spare = func(spare *Roll, _ []string) {
		m.running.Go(func() { m.step(spare) })
	}
	var prompt, late []string
	for i, host := range r.Hosts {
		switch {
		case slices.Contains(m.dead, host):
		case len(r.Hosts) > 1 && (len(r.Hosts)-1-i)%100 == 0:
			late = append(late, host)
		default:
			prompt = append(prompt, host)
		}
	}
	m.running.Go(func() {
		defer close(r.Answers)
		for _, host := range prompt {
			r.Answers <- host
		}
		time.Sleep(m.late)
		for _, host := range late {
			r.Answers <- host
		}
		if len(prompt)+len(late) < len(r.Hosts) {
			time.Sleep(abortTime)
		} else if <-r.Complete {
			m.mu.Lock()
			defer m.mu.Unlock()
			for _, host := range r.Hosts {
				m.starts[host]++
			}
			m.lastStart = time.Now()
		}
	})
	left := r.Call()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.steps = append(m.steps, len(r.Hosts)); len(left) < len(r.Hosts) {
		m.lost = append(m.lost, left...)
	}
}

func TestEveryLiveHostGetsOneAgentThoughEachStepHasLateTasks(t *testing.T) {
	for _, c := range []struct {
		hosts, dead int
		late, took  time.Duration
		steps       int
	}{
		{hosts: 4, steps: 1},
		{hosts: 4, dead: 1, took: rollWait, steps: 2},
		{hosts: 32, late: 2 * time.Second, took: 2 * time.Second, steps: 2},
		{hosts: 20000, late: 2 * time.Second, took: 2 * time.Second, steps: 2},
		{hosts: 20000, late: time.Minute, took: time.Minute, steps: 6},
		{hosts: 10624, dead: 10, late: 2 * time.Second, took: 5500 * time.Millisecond, steps: 3},
		{hosts: 20000, dead: 10, late: 2 * time.Second, took: 5500 * time.Millisecond, steps: 3},
	} {
		t.Run(fmt.Sprintf("%d hosts, %d dead, %v late", c.hosts, c.dead, c.late), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				hosts := make([]string, c.hosts)
				for i := range hosts {
					hosts[i] = fmt.Sprint("n", i)
				}
				m, began := &mockSlurm{late: c.late, dead: hosts[:c.dead], starts: map[string]int{}}, time.Now()
				m.step(NewRoll(hosts))
				m.running.Wait()
				assert.Len(t, m.starts, c.hosts-c.dead)
				assert.False(t, slices.ContainsFunc(hosts[c.dead:], func(host string) bool { return m.starts[host] != 1 }))
				assert.ElementsMatch(t, m.dead, m.lost)
				assert.Equal(t, c.took, m.lastStart.Sub(began))
				assert.Len(t, m.steps, c.steps)
			})
		})
	}
}

func TestAStepStartsNoSpareBeforeItsFirstAnswerOrWhileAnswersKeepComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRoll([]string{"a", "b", "c", "d"})
		r.Spare = func(spare *Roll, _ []string) { t.Error("a spare was started on", spare.Hosts) }
		go func() {
			defer close(r.Answers)
			time.Sleep(3 * rollWait)
			for _, host := range r.Hosts {
				time.Sleep(rollWait * 2 / 3)
				r.Answers <- host
			}
		}()
		assert.Equal(t, r.Hosts, r.Call())
		assert.True(t, <-r.Complete)
	})
}
