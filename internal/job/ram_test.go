package job

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestAJobsMemoryIsItsTightestGroups(t *testing.T) {
	memory := func(files map[string]string) [2]int64 {
		root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal:  16 kB\nMemFree: 1 kB\nMemAvailable:  8 kB\n")}}
		for name, text := range files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		limit, kills := RAM(root)
		return [...]int64{limit, kills}
	}
	assert.Equal(t, [...]int64{16 << 10, 0}, memory(nil))
	assert.Equal(t, [...]int64{16 << 10, 0}, memory(map[string]string{"proc/self/limits": "Max resident set  unlimited  unlimited  bytes\n"}))
	assert.Equal(t, [...]int64{3000, 0}, memory(map[string]string{"proc/self/limits": "Max resident set  3000  4000  bytes\n"}))
	assert.Equal(t, [...]int64{1000, 2}, memory(map[string]string{
		"proc/self/cgroup":                        "0::/slurm/job/step\n",
		"sys/fs/cgroup/slurm/job/step/memory.max": "max\n",
		"sys/fs/cgroup/slurm/job/memory.max":      "1000\n",
		"sys/fs/cgroup/slurm/job/memory.events":   "max 9\noom 3\noom_kill 2\noom_group_kill 0\n",
		"sys/fs/cgroup/slurm/memory.events":       "oom_kill 50\n",
		"sys/fs/cgroup/slurm/memory.max":          "9000\n",
	}))
	assert.Equal(t, [...]int64{2000, 7}, memory(map[string]string{
		"proc/self/cgroup": "5:cpu:/other\n4:memory:/job\n",
		"sys/fs/cgroup/memory/job/memory.limit_in_bytes": "2000\n",
		"sys/fs/cgroup/memory/job/memory.oom_control":    "oom_kill_disable 0\nunder_oom 0\noom_kill 7\n",
	}))
}
