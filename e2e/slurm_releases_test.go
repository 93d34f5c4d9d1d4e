package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// stackPlugin has Slurm mount $STACK on /run/stack in each step that sets it, as uenv does.
const stackPlugin = `gcc -shared -fPIC -I"${CENTRE_SLURM:-/usr}/include" -o /run/cluster/stack.so -xc - <<'END'
#define _GNU_SOURCE
#include <limits.h>
#include <sched.h>
#include <slurm/spank.h>
#include <stddef.h>
#include <sys/mount.h>
SPANK_PLUGIN(stack, 1);
int slurm_spank_init_post_opt(spank_t spank, int argc, char *argv[]) {
	char image[PATH_MAX];
	if (spank_context() != S_CTX_REMOTE) return 0;
	if (unshare(CLONE_NEWNS) || mount(NULL, "/", NULL, MS_REC | MS_SLAVE, NULL)) return -1;
	if (mount("scratch", "/dev/shm", "tmpfs", 0, NULL)) return -1;
	if (spank_getenv(spank, "STACK", image, sizeof image) != ESPANK_SUCCESS) return 0;
	return mount(image, "/run/stack", NULL, MS_BIND, NULL);
}
END
mkdir /run/stack /run/image
echo stack >/run/image/name
echo required /run/cluster/stack.so >/etc/slurm/plugstack.conf
`

func TestARankIsRefusedIfATreeInPlaceWouldCostItAMountOfItsStep(t *testing.T) {
	c := inCentre(t, `batch --nodes=2 <<'END'
#!/bin/sh
in_place="treecache run -q --in-place /shared/storage/env --"
$in_place srun /shared/storage/env/show
export STACK=/run/image
treecache run -q -- srun cat /run/stack/name
$in_place srun echo started || echo refused
END`, "CENTRE_PREPARE="+stackPlugin)
	assert.Equal(t, []string{"n1 cached", "n2 cached", "refused", "stack", "stack"}, c.lines())
	assert.Contains(t, c.stderr, `it would lose its step's mount on "/run/stack"`)
}

// From Slurm 26.11, an srun that gets SIGPIPE kills its step.
func TestTheCachesStepsCanWriteAfterRunHasEnded(t *testing.T) {
	c := inCentre(t, `cat >steps <<'END'
srun sh -c 'touch begun-$(hostname); until [ -e go ]; do sleep 0.05; done; cat $TREECACHE_PREFIX/shared/storage/env/data' &
until [ -e begun-n1 -a -e begun-n2 ]; do sleep 0.05; done
END
batch --nodes=2 --wrap 'treecache run -q -- sh steps; touch ended; until [ -e over ]; do sleep 0.05; done' &
await test -e ended
for srun in $(pgrep -f '^/usr/bin/srun --job-name=treecache'); do
	for stream in 1 2; do head -c 1M /dev/zero >/proc/$srun/fd/$stream; done
	touch written
done
touch go
await sh -c '! pgrep -x "srun|tee" >/dev/null'
touch over
wait $!
ls written`)
	assert.Equal(t, []string{"cached", "cached", "written"}, c.lines())
}
