package job

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestEveryGroupAboveTheProcessLimitsItsThreads(t *testing.T) {
	for group, top := range map[string]string{"0::/user/job/step": "sys/fs/cgroup", "8:pids:/user/job/step": "sys/fs/cgroup/pids"} {
		machine := fstest.MapFS{"proc/self/cgroup": {Data: []byte(group + "\n")}}
		most, left := GroupThreads(machine)
		assert.Equal(t, []int{math.MaxInt, math.MaxInt}, []int{most, left})
		for file, text := range map[string]string{
			"/user/pids.max": "1000", "/user/pids.current": "900", "/user/job/pids.max": "300", "/user/job/pids.current": "10",
			"/user/job/step/pids.max": "max", "/other/pids.max": "5",
		} {
			machine[top+file] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
		most, left = GroupThreads(machine)
		assert.Equal(t, []int{300, 100}, []int{most, left}, group)
	}
}
