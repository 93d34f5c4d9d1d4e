# Would one clock for each node end the late calls?

Five bugs had a call that was late, or failed early. A second opinion proposed one rule for them: after 25 s with no item, a node's misses fail at once, until any item comes. And a read of any length has one deadline.
All runs were on 32 cores with a load of 200 to 700.

| tried | outcome |
|---|---|
| An item's deadline begins again once any item has come (dab189cb). | 115 of 150 reads still failed at once, 6 s after an outage. Storage works on its backlog side by side, so the first items come late too. |
| It begins again 30 s after its first waiter came. | None failed. **Kept** ([the bug](bugs/errors-outlast-outage.md)). |
| One deadline for a read of any length (a4d1bd53). | The read of 200 MiB ended after 26 s, where today it has all its bytes after 75 s. Its script passes, since it checks only the time. An ordinary rank would be killed for the short read. **Undone.** |
| A `sendfile` that is out of time ends short, with no error. | All 16 copies are whole. **Kept** ([the bug](bugs/copies-on-busy-storage-fail.md)). |
| Announced pages are dropped once their thread has gone on. | The read beside them ends in 26 to 32 s, for 48. **Kept** ([the bug](bugs/advised-pages-pass-deadline.md)). |

**Not built: failing all misses after 25 s with no item.** On an idle node, one hung file would then fail the reads of healthy ones, even if only read-ahead had asked for it.
Nor would it help [a starved node](bugs/starved-node-passes-deadline.md), whose storage is slow and not stalled, so that items keep coming.

So a large `read` and a populating `mmap` stay as they were. Neither can end short, and each must be late or fail.
