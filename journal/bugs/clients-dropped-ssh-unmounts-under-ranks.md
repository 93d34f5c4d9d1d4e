# When the launcher's ssh dropped, the cache was unmounted under a rank that had set its title
Case: `clients-dropped-ssh-unmounts-under-ranks`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A Perl rank that had set `$0` was told that its input did not exist.

**Cause.** An agent with no launcher knew its ranks only by the environment that `/proc` shows, which a new title overwrites.

**Fix.** It also waits for the processes that have enrolled as ranks. A host that loses its launcher while it has no rank takes no new one, since nobody would hear of their errors.

**Test.** `TestARankThatHidesItsEnvironmentKeepsItsCacheWhenItsHostsSSHDrops`, seen to fail without the fix. The case looked for an ssh that runs `/bin/sh`, where most hosts now run `/bin/bash`. With that pattern widened, it shows the bug before the fix and not after.
