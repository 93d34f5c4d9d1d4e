package e2e

import "testing"

// A signal takes a moment to reach the step's rank.
func TestStopWaitsForAStepThatHasJustBeenKilled(t *testing.T) {
	t.Parallel()
	startProgram(t, "sh", "-ec", `cd $1; eval "$($0 start -q --tmp-dir $1)"
$0 run -- sh -c ': >running; exec sleep 100' &
until [ -e running ]; do sleep 0.01; done
kill $!
$0 stop`, treecachePath, t.TempDir()).wait(t).ok(t)
}
