# What if every rank wants a different file?

In a first launch of 38,400 simulated ranks that each chose one of 40,000 files, 14,697 got `EIO` with no fault.

## Where the time goes

It goes to storage. At a tenth of that size, storage did 5,090 operations in the 25 s, and its cap allows 200 a second. So it was never idle, and no order of service and no window in the trees can help.
Calls that have begun must end within 30 s. The only thing left to choose is when they begin.

| option | verdict |
|---|---|
| let a call wait while the queue moves | Not built. It breaks promise 3. |
| hold ranks until little of the software is left, as for input | Not built. A job that imports a tenth of its environment would wait 45 s for the rest. |
| release nodes by the start item | Not built. A launcher waits for all nodes to be ready, so no rank would run. |
| hold later waves for as long as the first reads storage | Not built. The whole of a warm launch would come on top of the cold one. |
| **ranks wait in `exec`, and each wave is sized by the one before** | Built (`root/waves.go`). |

The first wave has as many readers as storage could give files in half the deadline, by the same wary guess as the hold's. The root then counts the items of software that ranks wait for at once.
Up to four is a job in step, and the rest start. Otherwise the next wave is scaled to want that many files. [A wave whose nodes are silent](bugs/frozen-first-wave-starts-all.md) is repeated on others.

## Results

| simulated: 960 ranks on 60 nodes, 1,000 files, 50 operations a second | launch | storage's time | slowest call |
|---|---|---|---|
| one file each | 42.7 s | 42.1 | 5.4 |
| eight each | 64.3 | 64.1 | 6.5 |
| ten in step, then one each | 42.2 | 41.5 | 4.5 |

| the same job, in step | together | in waves |
|---|---|---|
| 1 file | 0.53 s | 0.67 |
| 20 files | 1.71 | 1.87 |
| 200 files | 14.383 | 14.383 |

With `-whole`, 38,400 ranks on 9,600 nodes each chose one of 40,000 files. None failed: the launch took 45.6 s for storage's 41.0, and the slowest call 1.6 s. That was before the last change below.
In step, 1, 20 and 200 files took 0.17, 0.23 and 1.27 s, against 0.04, 0.10 and 0.98. So **a short launch in step is slower, by up to 0.3 s**.

On real processes, 1,920 readers on 8 nodes chose among 4,000 files at 200 operations a second. All had their file within 30 s, in four to six waves, and the slowest call took 8 to 11 s.
With 1,600 readers among 200 files, the launch took 5.3, 5.7 and 5.3 s, against 5.1, 4.8 and 5.4 before, on a busy machine.

## Wrong guesses

- The root first counted the fetches that had begun as a rank's. A file that was prefetched and then waited for was missed, so ten files in step looked like silence, and all nodes started. It now asks its router.
- Scaling alone left a job in step with a third wave, which came 2 s late since the second wanted nothing. Hence the rule of four.
- A remembered launch was to be told by its order, but it has a trace. It waited 2 s for nothing: 2.3 s in all, against 0.6 now.
- The watch first ended after 200 ms of quiet, and the largest job in step then missed its test's 0.3 s. It is now 150 ms.
- A wave first started when the one before had an eighth left. On real processes a call then took up to 23.9 s, probably as it asked for its file behind the next wave. Now at most four are left, and those do not end the next watch.

## Limits

- [Ranks that part ways after the watch](bugs/ranks-part-ways-late.md) are not helped, and that includes most programs that first import a large package or meet in `MPI_Init`.
- A job whose first step loads nothing spends 2 s and its waves on that step.
- There are no waves for a site's automatic cache. Remembered launches and those with a site's snapshot [have them since](one-hold.md).
- The guess goes by the time of a `stat`, so storage that is slow only at reading is overrated, [as for input](bugs/unheld-job-overloads-storage.md).
