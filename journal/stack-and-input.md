# Why do the stack and the input add up?

On eight small machines the stack from a snapshot and 16 GB in shards took [as long together as apart](eight-machines.md), 3.3 times the root's link.
Only such machines can say what fills their cores and links while both run. Later they were asked whether more early input costs time there, and what warming the full stack in a hold gains.

## The profile

These are `launch-parts --size full --input-bytes 16GB --seed 47` at adc8a08, on 8 machines of 4 cores, where the root's link needs 18.4 s and the shards alone took 26.9.

**The root's machine has no core to spare in either phase.** It is 85 to 93% busy during the stack, and its host takes most of the rest. It is 75% busy during the shards, when the others are half idle.

| CPU seconds, with no early input | the root's machine | another |
|---|---|---|
| cache process | 35 | 20 |
| front and warming | 22 | 28 |
| ranks | 19 | 19 |
| the tunnel and its helper | 36 | 29 |
| the stand-in's client | 14 | 0 |

A machine gives about 3.4 cores, so no order of that work ends before 37 s, which is twice the limit. Only a cheaper stack or a cheaper byte on the root moves it.
The limit is also too low: it leaves out the stack, and the second copy of the root's own share. With those the link carries 18 GB and not 14, so 1.29 is the least ratio at this size.

The early fetch brought only 1.2 GB in 20 s. Its window goes by how late stats are, and busy cores made them late, so it fell to one call.
Ranks take the files in another order than the walk, so their first read stopped it.

## Designs on those machines

One run each. The first ran on memory that had not been touched, which costs 3 to 4 s.

| | seconds | the stack | input that came before the ranks did |
|---|---|---|---|
| as it was | 50.1 | 26.3 | 1.2 GB |
| no early input | 46.2 | 20.8 | 0 |
| early input ignores that window | 55.3 | 41.0 | 7.2 |
| the same, the walk goes on beside the ranks, and readers ask keepers for 32 MiB at once | 49.9 | 37.7 | 7.9 |
| that, and the root moves to another machine after 20 s | 47.5 | 27.4 | |
| the same, but the walk stops | 46.0 | 26.4 | |

Moving the root spreads its work over two machines, and I reckon that it could reach 40 s. But an early byte crosses the network three times and not two, and a move fetched some chunks twice.
At 200 GB it could save 6% at most. It was not built. Nor was placing early input by the last launch's readers, which would spare only the machines that have time.

## What was changed

| change | gain alone |
|---|---|
| **That window holds early input back only for 100 ms after a lookup or a demand** | 8 namespaces at 1 Gbit/s on 8 cores, 0.9 GB of stack and 2 GB of input: 24.3, 23.1, 22.6 s became 21.3, 22.2, 22.4, where the link needs 19.3 for all that it must carry |
| **A walked chunk that a peer waits for follows its tree.** After a release the walk joined ranks' own fetches, and the root sent each to a head and to a keeper | simulated, 64 nodes of 100 ranks: 29.0 s became 23.2 against 21.1, and the slowest call 15.2 became 9.4 |
| **A reader asks the second keeper first, if the first is the root** | simulated, 8 nodes: for 900 MiB the root sent 975, and 916 with this and the row above |
| **A hedge may be referred to the keepers.** It had claimed to have searched them. After a release, requests for held chunks wait over 2 s behind those for storage, and every node hedges | simulated, 9,600 nodes and 40 GB: 22.5 s became 19.3 against 19.25, and the root sent 38,528 chunks in place of 48,010 |

The first change gains nothing where the root's cores are the limit. On 8 other machines, one of which slowed down after the first round, it took 51.8, 68.0 and 62.2 s against 51.5, 66.7 and 66.6 without, and 51.9 and 62.2 with no early input.
With every rank reading all of 1 GB, the namespaces took 24.5, 30.1, 24.1 and 22.9 s against 24.4, 23.9, 24.0 and 24.8. The slow run was not traced.
With shards, a killed root there gave 24.1 s, a paused head 21.3, and a root killed just after a release 24.6, with no error.

With caches of 256 MiB, two of seven such runs fetched some chunks twice with no fault, four in the one that I counted. They are probably where shards meet, since the root's ranks end far ahead. The three runs that logged each fetch had none.

## Held launches

`TestAHeldLaunchOfAHundredRanksANode` with `-whole` has 100 ranks a node and 200 GB, for which storage needs 95.4 s. Its stack is only 100 MiB, and ranks in step read only the input's last 100 MiB, since each delivery is simulated.
A fault comes just after the release. No run had an error, and none fetched anything twice unless the root was struck.

| nodes | reading | fault | seconds | slowest call |
|---|---|---|---|---|
| 9,600, before the changes | ranks dealt round the nodes | none | 102.4 | 14.2 |
| 9,600, now | shards | none | 95.6 | 7.5 |
| | dealt | a head paused | 95.6 | 7.5 |
| 1,200, before the hedge's change | shards | the root killed | 95.8 | 7.7 |
| | dealt | the root paused | 99.8 | 11.7 |

The later rows also have [cold shards off the trees](root-bulk-path.md). Without that and the hedge's change, those two took 102.5 and 102.8 s.
Ranks in step ran on 9,600 nodes only with 21 GB and a head killed, and their slowest call took 24 ms. A job of 9,600 that loses its root needs over 20 GB to simulate, and was not run.

Ranks are still released with 7.5 s of input left. That is now a margin for storage and not for the root's own waste, and the test slows storage to two fifths at that moment.
Holding each rank's first open of the input for 20 s would allow a release that much earlier, within promise 3. It helps only where ranks need longer than 7.5 s for a warmed stack, and was not built.

The full stack in a hold took 68.5 s on the 8 uneven machines, planned as 2,000 ranks. The hold was 40.2 s of that, and the stack 16.1 more. With the software only in each node's cache, as at a centre,
the hold took 31.7 s and the stack 24.7 more. So warming moved 8 s from after the release to before it, on the root's full cores, and both had their stack at 56 s. A centre's hold still does not warm: that needs a mount that root's holder keeps detached.

## The hold's margin

`TestTheHoldFetchesAsFastAsStorageAndTheRootsLinkAllow` swung between 95 and 108%. Over eight runs the root's link was 99 to 100% busy, and about 97% with a round trip of 5 ms. Keepers confirm in bursts of 7% of the test's span, and it counted those.
It now counts what leaves the root. A queue of 250 or 150 ms in place of 1 s filled the link no better, and had a lost root waste 63 or 94 grants in place of 10.

## A bug on the way

A change of timing failed `TestAHealedJobIsWhole`, which also failed 6 of 80 seeds without it. After 10 s of silence the root spends last fetches though it has no room to keep them. That clock ran on
through a heal in which nobody searched, so the next partition lost items for good. It now starts again after a gap between searches, and none of 120 seeds fails.
