# The relay took a port that the host file gave a node
Case: `clients2-relay-takes-nodes-port`. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** `n1:12099` with `--port 12000` failed with "address already in use".

**Cause.** The relay always took the job's last port, before the agent knew its nodes' ports.

**Fix.** The launcher chooses the relays' port, and passes over those that the host file names.

**Test.** `TestAHostFileMayNameAnyOfTheJobsPorts`, seen to fail without the fix.
