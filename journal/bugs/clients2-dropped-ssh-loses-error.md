# After a dropped ssh, the error of a rank that was not wrapped was never fetched
Case: `clients2-dropped-ssh-loses-error`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A rank of `/usr/bin/mpirun` got `ESTALE` on a host whose ssh had been killed, and `run` exited 0.

**Cause.** Only hosts with wrapped ranks were asked for news. And a host with no rank left the job as soon as it lost its launcher, so that later ranks found no prefix.

**Fix.** [Every silent host is asked](core2-silent-host-error-exits-0.md). An agent that loses its launcher serves for as long as any other still has it, and no longer refuses ranks. It asks a dozen relays a second meanwhile.

**Test.** `TestAnErrorIsHeardThoughItsHostFellSilentWithNoRank`, seen to fail without the fix.
