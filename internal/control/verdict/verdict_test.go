package verdict

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/job"
)

// These are what a failure must say. The empty one is success.
const (
	succeeds = ""
	lost     = "n3 was lost while ranks were using"
	bare     = "n3 was up without its cache"
	late     = "n3 joined the cache late"
	noMount  = "n3 had lost its mount"
	noWord   = "there is no word from n3"
	harm     = "n3: a rank could not read"
)

// jobWith returns a job that has gone well, with ranks on n1 and none on n2, but for what n3 has come to.
func jobWith(n3 Host, wraps bool) Job {
	n3.Name = "n3"
	return Job{Prefix: "/prefix", Began: true, Wraps: wraps, Hosts: []Host{
		{Name: "n1", Ready: true, Presence: control.Present, State: control.State{Used: true, HadRanks: true}},
		{Name: "n2", Ready: true, Presence: control.Present},
		n3,
	}}
}

func assertSays(t *testing.T, want string, got error, about string) {
	t.Helper()
	if want == succeeds {
		assert.NoError(t, got, about)
	} else {
		assert.ErrorContains(t, got, want, about)
	}
}

var (
	running   = control.State{Used: true, HadRanks: true, Occupied: true}
	ranksDone = control.State{Used: true, HadRanks: true}
	readBare  = control.State{Used: true}
)

// The manual's last two rows are refusals, which need no hosts. Its row on files that cannot be deleted is no fact of a Job.
func TestEachRowOfTheManualsTable(t *testing.T) {
	for row, c := range map[string]struct {
		n3               Host
		launcher, script string
	}{
		"nothing goes wrong":                  {Host{Ready: true, Presence: control.Present, State: ranksDone}, succeeds, succeeds},
		"its cache cannot start":              {Host{Late: true, WasBare: true, Reason: "no room"}, bare + " (no room)", bare + " (no room)"},
		"its cache starts late":               {Host{Late: true, Ready: true, Presence: control.Present, State: ranksDone}, succeeds, late},
		"its cache starts late, and is lost":  {Host{Late: true, Ready: true, Presence: control.Down}, succeeds, late},
		"its cache is still starting":         {Host{Late: true, Presence: control.Present}, succeeds, late},
		"its cache is paused as it starts":    {Host{Late: true, Presence: control.Stalled}, succeeds, bare},
		"its cache has died":                  {Host{Ready: true, WasBare: true, Presence: control.Gone}, succeeds, bare},
		"it has lost its mount":               {Host{Ready: true, Presence: control.Present, State: control.State{MountLost: true}}, succeeds, noMount},
		"it is lost under ranks":              {Host{Ready: true, Presence: control.Down, State: running}, lost, lost},
		"its cache dies under ranks":          {Host{Ready: true, WasBare: true, Presence: control.Gone, State: running}, lost, lost},
		"it is paused under ranks":            {Host{Ready: true, Presence: control.Stalled, State: running}, lost, lost},
		"it is down, and unused":              {Host{Ready: true, Presence: control.Down}, succeeds, succeeds},
		"it has been down from the start":     {Host{Late: true, Presence: control.Down}, succeeds, succeeds},
		"it is paused, and unused":            {Host{Ready: true, Presence: control.Stalled}, succeeds, succeeds},
		"it is down, and its ranks had ended": {Host{Ready: true, Presence: control.Down, State: ranksDone}, succeeds, noWord},
		"it is down, and a worker has read":   {Host{Ready: true, Presence: control.Down, State: readBare}, noWord, noWord},
		"it is paused, and a worker has read": {Host{Ready: true, Presence: control.Stalled, State: readBare}, noWord, noWord},
		"it has ranks that go on":             {Host{Ready: true, Presence: control.Present, State: running}, succeeds, succeeds},
	} {
		assertSays(t, c.launcher, jobWith(c.n3, true).Judge(), row+", under a launcher")
		assertSays(t, c.script, jobWith(c.n3, false).Judge(), row+", under a script")
	}
}

// The names are those of journal/bugs.
func TestEachFixedBugOfAJobsVerdict(t *testing.T) {
	var (
		well     = Host{Ready: true, Presence: control.Present}
		noCache  = Host{Late: true, WasBare: true, Reason: "no room"}
		wasLate  = Host{Late: true, Ready: true, Presence: control.Present}
		died     = Host{Ready: true, WasBare: true, Presence: control.Gone, State: ranksDone}
		asItIs   = func(*Job) {}
		script   = func(j *Job) { j.Wraps = false }
		onSite   = func(j *Job) { j.Wraps, j.OnSite = false, true }
		covers   = func(j *Job) { j.OnSite, j.Covers = true, true }
		bySSH    = func(j *Job) { j.Hosts[1].Used = true }
		bySrun   = func(j *Job) { j.OtherSteps = true }
		harmed   = func(j *Job) { j.Harm = harm }
		stopped  = func(j *Job) { j.EndsNow = true }
		notBegun = func(j *Job) { j.Wraps, j.Began = false, false }
	)
	for bug, c := range map[string]struct {
		n3   Host
		and  func(*Job)
		want string
	}{
		"core2-silent-host-error-exits-0":           {well, harmed, harm},
		"clients2-dropped-ssh-loses-error":          {Host{Ready: true, Presence: control.Down}, harmed, harm},
		"unreachable-host-error-exits-0":            {Host{Ready: true, Presence: control.Down, State: readBare}, script, noWord},
		"clients2-dead-mount-stop-exits-0":          {Host{Ready: true, Presence: control.Present, State: control.State{MountLost: true}}, script, noMount},
		"core2-mount-dead-between-steps":            {died, script, bare},
		"clients-late-host-bare-srun-finds-nothing": {wasLate, script, late},
		"steps2-driver-rank-absent-cache":           {died, bySrun, bare},
		"launch3-marked-driver-absent-cache":        {died, bySrun, bare},
		"driver-rank-ssh-absent-cache":              {died, bySSH, bare},
		"driver-rank-ssh-absent-cache, on a site":   {died, covers, bare},
		"check4-late-host-used-later":               {Host{Late: true, Ready: true, Presence: control.Present, State: readBare}, asItIs, late},
		"a late host whose ranks waited":            {Host{Late: true, Ready: true, Presence: control.Present, State: ranksDone}, bySSH, succeeds},
		"workers, and every host has its cache":     {well, bySSH, succeeds},
		"stop under a rank":                         {Host{Ready: true, Presence: control.Present, State: running}, stopped, lost},
		"a start that failed says why itself":       {noCache, notBegun, succeeds},
		"a site's calls wait for a dead cache":      {died, onSite, succeeds},
		"lone-worker-absent-cache":                  {noCache, asItIs, bare},
		"site-job-fails-for-finished-node":          {Host{Ready: true, Presence: control.Down, State: ranksDone}, func(j *Job) { j.OnSite = true }, succeeds},
		"auto-paused-listener-hides-error":          {Host{Ready: true, Presence: control.Down, State: ranksDone}, onSite, noWord},
	} {
		j := jobWith(c.n3, true)
		c.and(&j)
		assertSays(t, c.want, j.Judge(), bug)
	}
}

func TestARunAnswersForItsOwnRanksAndUnlessItWrapsThemForEveryHost(t *testing.T) {
	const own job.RunID = "OWN"
	hosting := func(runs job.Runs, mountLost bool) control.State {
		return control.State{Occupied: true, Hosting: []job.Runs{runs}, MountLost: mountLost}
	}
	for bug, c := range map[string]struct {
		n3               Host
		launcher, script string
	}{
		"start-step-exits-0-after-lost-mount":            {Host{Presence: control.Down, State: hosting("OWN", false)}, lost, lost},
		"verdict-far-script-run-misses-lost-mount":       {Host{Presence: control.Present, State: hosting("OWN,INNER", true)}, lost, lost},
		"far-script-run-misses-killed-agent":             {Host{Presence: control.Gone, WasBare: true}, succeeds, bare},
		"far-script-run-misses-mount-lost-between-steps": {Host{Presence: control.Present, State: control.State{MountLost: true}}, succeeds, noMount},
		"another run's host is lost":                     {Host{Presence: control.Down, State: hosting("OTHER", false)}, succeeds, succeeds},
		"it has left a rank running":                     {Host{Presence: control.Present, State: hosting("OWN", false)}, succeeds, succeeds},
		"a host joins late":                              {Host{Presence: control.Present, Late: true, Ready: true}, succeeds, late},
	} {
		j := jobWith(c.n3, false)
		assertSays(t, c.launcher, j.JudgeRun(own, true), bug+", under a launcher")
		assertSays(t, c.script, j.JudgeRun(own, false), bug+", under a script")
	}
}

func TestNoJobExitsZeroAfterAnErrorOrWithRanksUnaccountedFor(t *testing.T) {
	for bits := range 1 << 12 {
		bit := func(n int) bool { return bits>>n&1 == 1 }
		for presence := control.Unknown; presence <= control.Untried; presence++ {
			state := control.State{Used: bit(0), HadRanks: bit(1), Occupied: bit(2), MountLost: bit(3)}
			j := jobWith(Host{State: state, Presence: presence, WasBare: bit(4), Late: bit(5), Ready: bit(6)}, bit(7))
			j.OtherSteps, j.OnSite, j.Covers, j.EndsNow = bit(8), bit(9), bit(10), bit(11)
			if state.Occupied && presence != control.Present {
				assert.Error(t, j.Judge(), "%+v", j)
			}
			j.Harm = harm
			assert.EqualError(t, j.Judge(), harm)
		}
	}
}
