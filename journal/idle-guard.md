# Why did an idle node with a tree in place wake over 100 times a second?

The [guard of the binds](guarded-bind.md) checks them ten times a second, since another machine's rename raises no event. Yet `stress-idle-guard-wakes` counted 118 wake-ups a second in its process.
Each system call wakes Go's monitor thread, which then sleeps in steps of 20 µs and more until it has taken the processor from the thread that is back in `poll`.

| way | wake-ups a second | |
|---|---|---|
| `poll` with a timeout, as before | 118 | |
| check less often | not built | a swap would be seen later |
| a large timer slack | not built | it would also delay the watch for outages, and the killing of ranks |
| **a timerfd in Go's own poller, with raw system calls (kept)** | 10.0, 10.0 | as many checks as before. Events have a `poll` of their own, with no timeout |

In the same runs the lifeline, [now a watcher](new-fronts.md), went from 13 to 1.5. A ranks' watcher still wakes 11 times a second, the cache process 6, and the first node's front, which samples ranks, 65 while the job is young.
