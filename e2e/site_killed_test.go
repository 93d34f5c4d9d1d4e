package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestKilledCallerOfADeadMountProcessEndsWithItsJob(t *testing.T) {
	// The standby's `sleep` is replaced, so that one of the cache's own processes reads a file, as a warmer does.
	c := inCentre(t, helperSetUp+`
begin n1 'ls /treecache/shared/bin' true
mount --mkdir -t fusectl none /run/fusectl
exec 9>/run/fusectl/$(on n1 awk '$5 == "/treecache" && / fuse/ { top = substr($3, 3) } END { print top }' /proc/self/mountinfo)/abort
trap 'echo 1 >&9' EXIT
mkdir tools
printf '#!/bin/sh\nuntil [ -e /shared/warm ]; do /bin/sleep 0.1; done; exec cksum /treecache/shared/storage/env/data >>/shared/n1.out 2>&1\n' >tools/sleep
chmod +x tools/sleep
on n1 mount --bind /shared/tools /usr/local/bin
signal KILL n1 'site listener'
await runs n1 /usr/local/bin/sleep
hang n1 'treecache.* agent'; tracers=$!; rm n1.traced
hang n1 cache-process; tracers+=" $!"
touch warm
await runs n1 ^cksum
sleep 1
runs n1 ^cksum
signal KILL n1 "$users|^cksum"
kill -KILL $tracers || true
resume n1
await idle; await clean
sinfo --noheader --format='%D %T'`, "treecache")
	assert.Equal(t, "4 idle\n", c.stdout)
}
