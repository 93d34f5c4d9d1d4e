# A right job failed if a head's `ssh` hung, or if a head was lost while its hosts fetched the program

Case: `head-hangs-or-dies-at-start`. Section: 10. Status: fixed.

**Found by** an independent tester (a model), on ten hosts with a real `sshd`. Both came with [branches](../branches.md), and were never released.

| fault | how it showed | cause | fix |
|---|---|---|---|
| Each `ssh` on a head hangs. | The launch timed out after 2 minutes, since the branch held over half of the hosts. | Its spawner went on saying that it was alive. | A spawner that has reached no host in 10 s ends, and so is replaced. The job then took 18 s. |
| A head is killed or cut off while links of 12 Mbit/s carry the program. | Two hosts were lost with "Permission denied", and the script failed. | The new spawner waited 2 s for the earlier shell, and then ran half of a program. | It waits up to 2 minutes for that shell to start its agent or give up. |

**Test.** `TestAHeadWhoseShellReachesNobodyIsReplaced` and `TestANewSpawnerOutwaitsAShellThatIsStillFetchingTheProgram`.

**Tried and wrong.** Nothing else was tried.
