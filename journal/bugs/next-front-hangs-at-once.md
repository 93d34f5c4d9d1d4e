# A read passes 30 s if its front dies, and the next hangs in its first second

Case: `next-front-hangs-at-once`. Section: 10. Status: fixed.

**Found by** [the eighth independent check](../eighth-independent-check.md).

**How it showed.** A read had waited 23 s for stalled storage when its front was killed. The [next front](../new-fronts.md) was then frozen.

| seconds from its start until it is frozen | the read ends |
|---|---|
| 0.02, 0.05 | at 26.6 s, with the mount |
| 0.1 to 0.5, five runs | **at 33.6 to 33.8 s**, with `EIO` |
| 1.5 | at 27.6 s, with `EIO` |
| never | at 25.0 s, with `EIO` |

**Cause.** `Mount.Run` cleared the alarm that the old front had set. An inherited call set it again only in `endWithCall`, about a second later. Meanwhile only the probe could see a hang, which took up to 12 s.

**Fix.** The old alarm stands until every inherited call has set its own. The script's read now ends at 27.6 s. A waiting request also notes in the shared state when its call began, and the next front counts from that.
`TestANewMountProcessAtOnceKeepsTheDeadlineOfACallThatHadWaitedForEarlierRequests` fails without either.
