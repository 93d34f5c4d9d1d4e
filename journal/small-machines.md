# What does a small machine pay that one large machine hides?

[The profile](stack-profile.md) on four cores of one large machine gave 12.6 s for a later launch from a snapshot. Separate machines of four cores had given 35.
The large machine has no links, and its memory has been touched before. So only separate machines can say where the rest goes, and whether the node's gains carry over.
Four machines and one for storage are the fewest in which a node both receives and forwards.

## Why are cores idle, and what would reusing pages gain?

At 059a3f7 the machines were idle for a fifth of a later launch, and the first touch of fresh pages took another fifth. Neither shows on the large machine.
So the next run varies the fill's workers, steps and window, and tries dropping pages behind the ranks.
