package helper

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTheEpilogsWaitsTogetherStayWithinSlurmsLimit(t *testing.T) {
	for _, limit := range []int{12, 20, 30, 70} {
		synctest.Test(t, func(t *testing.T) {
			conf := slurmConf{seconds: map[string]int{"killwait": 30, "prologepilogtimeout": limit}}
			began, by := time.Now(), epilogsDeadline(conf.killWait())
			assert.Equal(t, conf.killWait()+listenerGrace, by.cut(conf.killWait()+listenerGrace), "ranks keep their time")
			for range 20 {
				await(by.cut(listenerGrace), func() bool { return false })
			}
			assert.Less(t, time.Since(began), time.Duration(limit-1)*time.Second)
		})
	}
}
