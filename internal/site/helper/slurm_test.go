package helper

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWhichJobsHaveWholeNodes(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(dir+"/slurm.conf", []byte(`prologflags = Alloc,X11
Include %c-nodes.conf
PartitionName=plain Nodes=ALL # OverSubscribe=EXCLUSIVE
PartitionName=whole OverSubscribe=exclusive
PartitionName=DEFAULT OverSubscribe=FORCE:2
PartitionName=gang
PartitionName=preempted OverSubscribe=FORCE:1`), 0o600))
	require.NoError(t, os.WriteFile(dir+"/centre-nodes.conf", []byte(`NodeName=DEFAULT Sockets=2 \
	CoresPerSocket=4
NodeName=a[1-3]
NodeName=b1 ThreadsPerCore=2 CoreSpecCount=1
NodeName=c1 CPUs=8 CpuSpecList=0-1,7`), 0o600))
	conf, err := readSlurmConf(dir+"/slurm.conf", "centre")
	require.NoError(t, err)
	assert.True(t, conf.externStep)
	for job, whole := range map[[3]string]bool{
		{"whole", "a1", "1"}:               true,
		{"gang", "a1", "8"}:                false,
		{"preempted", "a1", "8"}:           true,
		{"plain", "a[1-2],b1", "8(x2),14"}: true,
		{"plain", "a[1-3]", "8(x2),7"}:     false,
		{"plain", "b1", "8"}:               false,
		{"plain", "c1", "5"}:               true,
		{"plain", "unlisted", "64"}:        false,
	} {
		assert.Equal(t, whole, conf.givesWholeNodes(job[0], job[1], job[2], "", noAnswer), "%q", job)
	}
}

func TestAJobThatAnotherCanSuspendHasNoWholeNodes(t *testing.T) {
	const low, high = "PartitionName=low OverSubscribe=EXCLUSIVE", "\nPartitionName=high"
	for text, whole := range map[string]bool{
		"PreemptMode=suspend,gang\n" + low + high:                      false,
		"PreemptMode=GANG\n" + low + " PreemptMode=SUSPEND" + high:     false,
		"PreemptMode=SUSPEND,GANG\n" + low + " PreemptMode=OFF" + high: true,
		"PreemptMode=SUSPEND,GANG\n" + low + high + " PreemptMode=OFF": false,
		"PreemptMode=REQUEUE\n" + low + high:                           true,
	} {
		file := t.TempDir() + "/slurm.conf"
		require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
		conf, err := readSlurmConf(file, "centre")
		require.NoError(t, err)
		assert.Equal(t, whole, conf.givesWholeNodes("low", "n1", "1", "", noAnswer), text)
	}
}

func TestTheListenerJoinsOnlyTheExternStepsCgroups(t *testing.T) {
	assert.Equal(t, []string{"/sys/fs/cgroup/s.scope/job_7/step_extern/user/task_0"}, externCgroups("0::/s.scope/job_7/step_extern/user/task_0\n"))
	assert.Equal(t, []string{"/sys/fs/cgroup/cpu,cpuacct/slurm/uid_1/job_7/step_extern"},
		externCgroups("3:cpu,cpuacct:/slurm/uid_1/job_7/step_extern\n1:name=systemd:/system.slice/slurmd.service\n0::/\n"))
}

func TestAJobsOwnSharingOutranksItsCPUsAndTheFile(t *testing.T) {
	conf := slurmConf{cpus: map[string]int{"n1": 8}, sharing: map[string]string{"opened": "EXCLUSIVE", "gang": "FORCE:2"}}
	assert.True(t, conf.givesWholeNodes("main", "n1", "4", "NO", noAnswer), "--exclusive --hint=nomultithread")
	assert.False(t, conf.givesWholeNodes("main", "n1", "4", "OK", noAnswer))
	assert.False(t, conf.givesWholeNodes("opened", "n1", "4", "OK", noAnswer))
	assert.True(t, conf.givesWholeNodes("opened", "n1", "8", "OK", noAnswer))
	assert.False(t, conf.givesWholeNodes("gang", "n1", "8", "NO", noAnswer))
}

func TestSlurm26TellsOfWholeNodesByAnotherVariable(t *testing.T) {
	conf := slurmConf{cpus: map[string]int{"n1": 8}}
	t.Setenv("SLURM_JOB_OVERSUBSCRIBE", "NO")
	for exclusive, whole := range map[string]bool{"": true, "NODE": true, "TOPO": true, "NO": false, "USER": false} {
		t.Setenv("SLURM_JOB_EXCLUSIVE", exclusive)
		assert.Equal(t, whole, conf.givesWholeNodes("main", "n1", "1", jobsSharing(), noAnswer), exclusive)
	}
}

func TestAnExternStepWithNoProcessHasItsCgroups(t *testing.T) {
	assert.Equal(t, []string{"/sys/fs/cgroup/freezer/slurm/uid_1/job_7/step_extern"}, externCgroups("6:freezer:/slurm/uid_1/job_7\n5:memory:/\n"))
}

// answers are what a controller says.
type answers struct{ job, partition string }

func (a answers) sharingOfJob() string { return a.job }

func (a answers) sharingOfPartition(string) string { return a.partition }

var noAnswer answers

func TestAnExclusiveJobHasWholeNodesWhereOthersMayShare(t *testing.T) {
	conf := slurmConf{cpus: map[string]int{"n1": 8}, sharing: map[string]string{"open": "YES", "pairs": "YES:2"}}
	for partition := range conf.sharing {
		for sharing, whole := range map[string]bool{"NO": true, "YES": false, "OK": false, "": false} {
			assert.Equal(t, whole, conf.givesWholeNodes(partition, "n1", "8", sharing, noAnswer), sharing)
			assert.Equal(t, whole, conf.givesWholeNodes(partition, "n1", "8", "", answers{job: sharing}), sharing)
		}
	}
}

func TestAJobThatMayShareItsCPUsGoesByItsPartitionAsItIsNow(t *testing.T) {
	conf := slurmConf{cpus: map[string]int{"n1": 8}, sharing: map[string]string{"opened": "EXCLUSIVE"}}
	for _, partition := range []string{"opened", "unlisted"} {
		for now, whole := range map[string]bool{"FORCE:2": false, "YES:4": false, "FORCE:1": true, "NO": true} {
			assert.Equal(t, whole, conf.givesWholeNodes(partition, "n1", "8", "YES", answers{partition: now}), now)
			assert.Equal(t, whole, conf.givesWholeNodes(partition, "n1", "8", "", answers{"YES", now}), now)
		}
	}
	t.Setenv("SLURM_JOB_EXCLUSIVE", "NO")
	t.Setenv("SLURM_JOB_OVERSUBSCRIBE", "YES")
	assert.Equal(t, "YES", jobsSharing(), "Slurm 26.05")
}

func TestAnOldSlurmIsAskedAboutAJobsSharingOnlyInDoubt(t *testing.T) {
	file := t.TempDir() + "/slurm.conf"
	require.NoError(t, os.WriteFile(file, []byte("NodeName=n1 CoresPerSocket=4 ThreadsPerCore=2\nPartitionName=opened OverSubscribe=EXCLUSIVE"), 0o600))
	conf, err := readSlurmConf(file, "centre")
	require.NoError(t, err)
	for answer, whole := range map[string]bool{"NO": true, "OK": false} {
		ask := answers{job: answer}
		assert.Equal(t, whole, conf.givesWholeNodes("opened", "n1", "1", "", ask))
		assert.Equal(t, whole, conf.givesWholeNodes("main", "n1", "4", "", ask), "--hint=nomultithread")
	}
	assert.True(t, conf.givesWholeNodes("main", "n1", "8", "OK", nil))
	assert.True(t, conf.givesWholeNodes("main", "n1", "8", "", noAnswer))
	assert.False(t, conf.givesWholeNodes("main", "n1", "2", "", nil))
	assert.False(t, conf.givesWholeNodes("opened", "n1", "4", "OK", nil))
}
