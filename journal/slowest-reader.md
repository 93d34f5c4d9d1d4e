# How can an input that outgrows the caches be read once?

The launch told users that it could. With no fault and an input 1.5 times the caches, two plain ways of doing so ended in EIO.

Figures are from eight nodes on one busy machine, one run each, with storage on its disk. Counts can be trusted, and seconds cannot.

## Nodes in order, each at its own pace

A node that is further behind than the caches hold has the rest fetched again, and the third such node gets errors. Keepers were meant to [hold the root back](room.md).
By reading, they failed in three ways. A keeper waited only once its ranks had read 32 of its own chunks. It knew nothing of small files. And it delayed each copy by
at most a few seconds, while the root had 128 MiB on their way, which still let the leaders go at some hundred MB/s.

| option | why not, or why |
|---|---|
| keepers delay for longer | After 20 s the root keeps a copy itself, and ranks' own fetches wait behind the same limit. |
| keepers tell the root to pause | Each sees one chunk in N, so it cannot tell a slow reader from one that has stopped. |
| fronts report to the root | Every job would pay, at 9,600 messages a second. |
| **the root stamps what it fetches, and asks the nodes what they have just read** | It asks 16 times for each window of bytes, so a job whose input is small beside its caches never does. |

The root refuses guesses near the window's end, and at the end makes a rank's fetch wait for a sixteenth of its patience. A call of 8 MiB can need nine chunks, so no longer wait is safe.

| caches of 64 MiB; 768 MiB of input; paces from no pause to 39 ms a MiB | MiB fetched | errors |
|---|---|---|
| one file, 4be865c | 2,150 | 3 |
| one file, or 48 | 768 | 0 |
| 48 files, three ranks a node, each at its own pace | 776 | 0 |
| one file, nodes start 1 s apart | 768 | 0 |
| files of 512 KiB, 4be865c | 2,050 | 0 |
| the same now, with a window of all that the caches keep | 975 to 1,130 | 0 |
| the same with four fifths (kept) | 836 | 0 |

The hard part is whom not to wait for. Each of these rules has a test in `root/readers_test.go`.

- Shuffled reads always include old items. So a place counts only if a sixth of the node's latest reads lie just after it.
- A node that takes whole files in another order jumps back. Its old places are ignored.
- A node that loops over one old file would hold the job for ever, so it must get further every 6 s.
- A node whose next item needed a fetch waited for itself, 1.5 s each time. The simulation found that.

Left: a reader under about 0.7 MB/s cannot hold the others, and one that pauses for over 6 s is left behind. A new root starts with no stamps. Slow ranks
count only while they make a sixth of their node's reads from the cache; the page cache serves them before that.

## Each small record once, shuffled

A [piece](busy-jobs.md#pieces) was 128 KiB, so four records of 32 KiB fetched it four times.

| option | why not, or why |
|---|---|
| pieces of 32 KiB | Smaller records fail as before, and larger ones cost four operations. |
| any range of pages | The ledger would count each page, and nobody could name the item that holds a page with no fetch left. |
| **halves of halves, down to 4 KiB** | A page is in nine items, whose fetches add up. A record that is not aligned takes about three. |

To count a chunk's 510 pieces would cost each streamed chunk about as much as copying it. So the ledger notes the chunks that have any.

Two faults in the front showed only then. Shuffled reads that fell together passed for streams, so a skipped byte now counts four times against one. And with 192 files
of 2 MiB, a node had met too few of them to know that they outgrew the caches: 816 MiB were fetched, with 10 errors. It now estimates the rest from how often a seek meets a new file.

| caches of 32 MiB; 384 MiB of input | MiB fetched | errors |
|---|---|---|
| records of 32 KiB, in one file and in 24 | 423; 431 | 0 |
| in 192 files | 544 | 0 |
| records of 10,000 bytes | 506 | 0 |

Left: records under 4 KiB share a page, and files of up to 1 MiB are one item.

A few bytes still take all three fetches. On six nodes with 9,216 records of 32 KiB, 13 did, and 1,182 took two. Until a round of seeks has ended, whole chunks are fetched, and some are
evicted before their other records are read. The third fetch is another node's kernel reading ahead, which the front cannot tell from a rank's read. Such a piece is kept for good, so a fourth asker is served.
Going by pieces at the first seeks in a large file would spare one fetch, but the starts of shards look the same, and [were then fetched twice](one-pass.md). It was not built.
