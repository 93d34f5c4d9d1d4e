# When does a root give way?

## The problem

A root that ran for a twentieth of the time kept the lead, and nothing was logged. Its mount, its reads and its link each had a detector of their own.
The one for reads handed over as a *trial*, with no evidence that the heir would do better. So slow storage moved the root, and cost all reads under way a fetch.
To bound that, trials had notes in the ledger, a back-off of up to 9 minutes, and a ban while any last fetch was under way. Three open bugs came from those guards.

## Options

| option | verdict |
|---|---|
| a standby watches the root's rate, and takes over when it falls | Not built. Slow storage looks the same, so this is the trial again. |
| keep trials, and take the former root's late reads | Not built. It saves some fetches, but slow storage still moves the root. |
| another node reads some other file, or only a page | Not built. A client may have lost one object server. And a page spends a fetch, but delivers nothing. |
| **a rival tries the very step that holds the root up** | **Built** (`peer/handover.go`). The root gives way only if the rival makes 2.5 times its progress, or the root is still stuck 4 s after the rival has finished. |

| step | tried when | costs |
|---|---|---|
| a stat of the mount | ranks have waited 1 s, and the root's own stat 1 s more | an operation on up to four nodes |
| one read: a **hedge** | it has been stuck for 3 s; one every 3 s at most | one fetch of one item, which the root takes from the ledger. The rival hands the content in |
| spinning for 0.4 s | the process has stood still, 40 ms or more at a time, for most of a second | that much CPU on three nodes. A quota shows only under load, so an idle rival must spin too |
| [filling the uplink](comparing-uplinks.md) | peers wait for its bytes | padding |

So there is one rule and one way to give way, but still four measurements. No passive figure tells a bad root from bad storage. The last two also serve nodes other than the root.
The trials and their notes are gone, and yet the area has grown by about 400 lines.

A former root hands in its late reads in the same way, and the root checks them against the first fetch's digests. An heir waits for such a read only if the item has no fetch left. Otherwise it fetches at once, and the late read saves a fetch only if it comes first.

## Results

Real processes on 4 to 12 busy cores. One run each, unless a range is given.

| fault | before | now |
|---|---|---|
| the root runs 10 ms in 200; the launch takes 4 s with no fault | not done after 22 s | 5 to 6 s, in five runs |
| it runs 20 ms in 100 | 14 s | 6 s |
| another node runs 10 ms in 200; 6 s with no fault | 16 s | 7 s |
| its reads hang in a third pass; a new file | `EIO` | 3.0 s |
| reads hang on the root and both standbys | `EIO` for a minute | 3.5 s, if the first rival is sound |
| and the first rival is among the bad ones | | 18 s for one file |
| all reads stall for 16 s in a second pass | a short read at 26 s | 16.1 s |
| all reads stall for 7 s (`lagging-storage`), or 20 s | the root changes | it stays |
| the root's mount, or its reads, hang or fail | about 3.4 s for the mount | 3.5 to 4.1 s |
| none: 3 GB on 5 namespaces that share 4 cores | 23.6, 24.2 s | 23.2, 22.6 s |

## A busy root

In [two runs of 200 GB](eight-machines-again.md) the root seems to have changed with no fault. That was not reproduced. The likeliest cause is the comparison of links: idle peers can pad faster than a root whose cores are full.
So a root is no longer compared while its process uses over a fifth of its machine, and at least 0.8 cores. A handover logs its reason as a warning, with both rates, and the winner of any election logs why it was held.

## Limits

- A hedge takes an item's last fetch only once its rank has waited 17 s, since storage itself may be failing. So in a second pass over input that outgrows the caches, a root whose reads hang costs 18 s, and not 5.
  When reads have failed everywhere, that hedge comes before the root's own retry, and the root then changes once.
- A root whose link is capped at 8 or 2 Mbit/s still costs a call 10 or 14 s.
- An item whose last fetch hangs for good gives `EIO`, as promise 2 demands.

## An earlier hedge

The aim is that any one slow node costs the others at most 5 s. With its link capped, the root's first hedge came after 5 to 8 s, and not 3.
Waits are counted in samples, and none is taken while the root waits for its own stat of the mount. A trial counted up to a second of each such wait.

| slowest call, in seconds; three runs of each side by side, on a busy machine | 648ad145 | the trial |
|---|---|---|
| the root's path to storage has 8 Mbit/s; 6 nodes | 5.7, 5.8, 5.9 | 4.8, 5.0, 5.1 |
| its whole link has 8 Mbit/s; 8 nodes | 5.7, 6.2, 8.4 | 6.4, 6.7, 9.5 |
| or 2 Mbit/s | 13.8, 15.6, 18.5 | 12.3, 12.9, 13.2 |

It was not kept. At 2 Mbit/s an item used all three fetches in two of its runs, against none. And a slow stat is also what busy storage gives, where an earlier hedge is only a second fetch.
Nor can a hedge reach 5 s on such a link: finding a rival, the grant, the hedge and the election each cross it, behind the root's own reads.

## After the handover

With the root's link capped, it handed over after about 6 s, and the launch then took 3 to 5 s more. A log of each search showed why. An item was sought on the former root for 2 s by its reader, and again by the new root.
A search now waits 0.6 s for nodes that are known to be slow.

| seconds for 16 ranks to read 128 MiB; jobs of 3 and 8 nodes, on a busy machine | 2 s | 0.6 s |
|---|---|---|
| 8 Mbit/s | 7.9, 10.3, 10.3, 13.6 | 6.8, 7.3, 7.4, 7.4, 7.5, 7.7, 10.3 |
| 2 Mbit/s | 11.3, 14.3, 15.9, 16.1, 18.3, 18.5, 20.7 | 9.4, 11.6, 12.7, 13.6, 14.8, 15.1 |

An item had all three fetches in 6 of these 13 runs, against 4 of 11. **A target of 10 s is missed at 2 Mbit/s.** There the root's own stat took 3 s, which put the first hedge at 8 s. That is the case of the trial above.

## Wrong guesses

- The search first took any fetch on a former root for a late read. That included one which was itself only searching, so two nodes waited for each other. `TestAHealedJobIsWhole` found it.
- A hedge that is denied was to be refunded. But the ledger refunds only an item's latest grant, and the root's own retries come in between. The root now keeps that grant for its next hedge.
