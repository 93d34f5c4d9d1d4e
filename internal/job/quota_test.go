package job

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestAQuotaOnAnyGroupAboveTheProcessCounts(t *testing.T) {
	for _, c := range []struct {
		group, file, text string
		limited           bool
	}{
		{"0::/user/session", "user/cpu.max", "400000 100000\n", true},
		{"0::/user/session", "user/session/cpu.max", "max 100000\n", false},
		{"0::/user/session", "other/cpu.max", "400000 100000\n", false},
		{"0::/", "cpu.max", "50000 100000\n", true},
		{"4:cpuset:/\n3:cpu,cpuacct:/job/step", "cpu/job/cpu.cfs_quota_us", "50000\n", true},
		{"3:cpu,cpuacct:/job/step", "cpu/job/cpu.cfs_quota_us", "-1\n", false},
	} {
		machine := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.group + "\n")}, "sys/fs/cgroup/" + c.file: {Data: []byte(c.text)}}
		assert.Equal(t, c.limited, HasCPUQuota(machine), c)
	}
}
