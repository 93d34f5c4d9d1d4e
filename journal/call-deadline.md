# A deadline for the call, and not the request

With 260 ranks on 4 cores, calls took up to 39.9 s. With roots struck and tiny caches, one took 30.1 s. Each request had 25 s, and only the lookups of
one path shared their time. A read that waited long for one chunk then got a whole new wait for the next.

To reproduce it, 260 processes on 4 cores each read 4 MiB of their own, from storage at 24 operations a second
(`TestNoCallOfACrowdOnOverloadedStoragePassesTheDeadline`). My first version read 1 MiB across two chunks, and passed on the old code: the kernel asks for that much at once.

| slowest call, seconds; one run each | alone | beside 260 busy loops in the same CPU cgroup | the loops each in a scheduling group of their own |
|---|---|---|---|
| 8185508 | 58 | 59 | |
| one history of slow requests; the caller is asked for its offset on arrival | 47.8 | | |
| it is asked when its time may be up | 26.2 | | 62 |
| **and the reader empties the kernel's queue before it answers (kept)** | 26 | 26 | 36 |

On arrival the thread is still running, which hides its call. And a request has no time stamp until it is read: handing the reading on after each
of 8,000 requests left the last ones in the kernel for half a minute. In the last column the whole front gets 15 ms of CPU a second. It cannot
answer 8,000 requests in the 4 s of slack, and I left that.

The history replaced two mechanisms: a list of failed questions, and a list of slow steps in a path.

## Where a read began

A request does not say whether it continues a call or starts one. If every adjacent request inherited, a stream whose chunks each take 10 s would
fail at the third. So the front reads the call's offset from `/proc`, and assumes 1 MiB where that is hidden.

## Long reads

A read that is cut short returns a short count. For a read of gigabytes over a busy link that would happen with no fault at all, and a program that takes a short
count for the end would be silently wrong. So only 8 MiB share a deadline, and a longer read that keeps moving can take over 30 s.

## What an independent check then found

| call | cause | now |
|---|---|---|
| 34.6 s, at a load of 570 | Ranks queued for one failed name took so long to pass through that the last got a new wait. | A failure is inherited for 4 s, and by the same question for as long as it keeps coming. |
| 49.8 s | A walk queued behind a `mkdir`, got its name at once, and so left no record for the lookups below. | Such a lookup is dated back. |

Dating back every lookup of a directory failed a test at once: the chain never ends, and a healthy walk runs out of time. One case is left. A `mkdir` of a name that the kernel knows makes no request,
so if it waits behind a slow lookup that then *succeeds*, those queued behind it start a new wait.

## A later call inherited a finished one's wait

`moving-cut` on two cores gave a healed node 8 `EIO`s that each took a few milliseconds, exactly 26 s after a call that had waited out the cut and *succeeded*. That call had met a symlink.
A symlink can lead anywhere, so the thread's next lookups were all taken for the rest of its walk, for up to four links.

| option | verdict |
|---|---|
| follow the link's target in the history | A link that the kernel has cached makes no request, so a real chain could be missed, and a call pass 30 s. |
| compare the call's registers | A program that reuses its buffer looks the same. |
| **compare the path that each call names** | Chosen. It is read from `/proc` only for a symlink within 4 s of a long wait. Where it is hidden, the wait is still inherited. |

With `--deadline 10s`, Python stats a symlink through a 7 s stall, and then another file through a 4 s stall. The second gave `EIO` after 1.6 s, and now succeeds.

## Calls that make no request

[The fourth check](fourth-independent-check.md) found two calls of 30.2 and 30.4 s in one fault run. Each had waited for a page that a neighbour was reading, and then for one that a younger call was.
The mount charged a request only with its own thread's call, and only with the waits that had ended when it arrived.

| option | verdict |
|---|---|
| charge every read with all waits in the 8 MiB before it | A stream slower than 0.3 MB/s would get errors. |
| do so if another thread made the earlier read | Ranks in step would get them, and one thread can make both requests. |
| **when time would be up, look in `/proc` for threads that sleep in a read of that file (kept)** | It costs one look a second, and only after 26 s of trouble. Where `/proc` hides calls, the old guess of 1 MiB stands. |

A waiting read now also looks at the history again each second. With a patience of 10 s, a test's rider ended after 15.2 s before, and 10.5 now.

The repeat of that check found that my first form of this did harm. It left an alarm armed after a call had turned out to be new, which had a healthy front killed. And it took any sleeping read of a file of the same
base name for a waiter, however short. Both are mended, and the checker's scripts now pass. So does its `link`, whose second path had been given a new deadline: 43.7 s before, and 26.0 now.

The next check found that those two mends did harm in turn. A loop of `link` calls, with lookups of 0.4 s, counted as one call: 26 of 90 got a false `EIO`. A slow lookup now notes its call's first path, and counts only
for a call with the same one; none of 90 fails. And whole paths hid a waiter that read through another hard link: 15.6 s with a patience of 10. Under the prefix a waiter is now known by its inode number, and ends after 10.5 s.
In place the number cannot be trusted, since another job's mount shows the same one, so there paths are still compared.

## The look itself takes time

`TestACallThatOnlyWaitsForOthersRequestsEndsInTime` once ended a request 0.4 s past its limit, at a load of 300 on 20 cores with some 10,000 threads.
One thread read every thread's state, and the request waited for it. With 7,000 threads at that load a look took 0.38 to 0.87 s, and on all cores it takes 0.14 to 0.73.
The failure itself was not reproduced, so that the look caused it is an inference.

## What fault runs showed later

That `mkdir` behind a lookup that succeeds is now counted, and so are two other waits: see [the bug](bugs/tiny-caches-passes-deadline.md).

`scattered-overfull` has little margin. Its 800 reads and about 110 stats take 22.7 s of storage's time, and a request may wait 25. It took 22.3 to 24.2 s on a busy machine.
With eight or more jobs sharing a few cores, storage was idle at times and reads failed in every run, at ee62eeb2 too. No plain cause was found in the product, and nothing was changed.
