# In the last allowed pass, one standby with a slow link stalls the whole job, and healthy nodes get EIO
Case: `input-slow-link-in-last-pass-stalls-job`. Group: `input`. Status: open.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** Not proved. Each last fetch waits for a census of all nodes, and is offered to all of its keepers, so it waits for the slow node several times. In the run whose logs were read, that node never stepped back.

**Tried and undone.** The case failed after each.

- Sending last fetches to the standbys behind messages, within a backlog, and not to a slow or congested node (2 runs).
- Not sending them at all (1 run). So `scatter`, which the finder suspected, is not the whole cause.
- Having a keeper compare its link when last fetches are slow to come (2 runs). It then stepped back, but only after 15 to 30 s, and ranks still got `EIO`.

**A fix to try.** Let a census go on without a node that is being avoided, and offer later copies without the root waiting for them.
