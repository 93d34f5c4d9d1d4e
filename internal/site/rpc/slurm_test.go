package rpc

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestABatchJobIsCancelledOnlyOnceSlurmHasItsScriptsStatus(t *testing.T) {
	const slowSlurm = `scontrol() { :; }; sleep() { :; }
scancel() { echo "$2" >>"$LOG"; }
squeue() {
	[ "$3" = --format=%T ] || { echo 7 0 RUNNING 1 7 N/A; return; }
	if [ "$(grep -c RUNNING "$LOG")" -lt 3 ]; then echo RUNNING; else echo COMPLETING; fi | tee -a "$LOG"
}
`
	log, cancel := t.TempDir()+"/log", SlurmCancel("7", 0)
	cancel[2] = slowSlurm + cancel[2]
	require.NoError(t, Job{Env: []string{"LOG=" + log}}.Run(time.Minute, "", append(cancel, "why")))
	calls, err := os.ReadFile(log)
	require.NoError(t, err)
	assert.Equal(t, "--batch\nRUNNING\nRUNNING\nRUNNING\nCOMPLETING\n7\n", string(calls))
}
