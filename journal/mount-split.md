# Where can the FUSE server be cut, and which package reads `/proc`?

`mount/fuse` had 5,274 lines and three jobs: to answer the kernel, to keep deadlines, and to keep errors from passing unnoticed. It also had the only bounded reader of `/proc`.
So 35 files of the product imported the FUSE server, many only for a process's command line. And a test of a deadline's rule needed a whole file system.

## The split (feef135a)

| package | lines | job |
|---|---|---|
| `mount/fuse` | 3,119 | the server, its inodes, and the state that a new mount process takes over |
| `mount/deadline` | 897 | how long a request may wait |
| `mount/guard` | 745 | who is killed, and when the job fails |
| `mount/ask` | 84 | a request, as those two see it |

What `/proc` shows of a caller became `procfs.Thread`. Now 21 files import the server, and a test keeps the other three packages from doing so.

The hard part was the inode, which the deadline walks upwards and the guard asks for a path. Only the last way was built.

| way | verdict |
|---|---|
| move the table of inodes to a package below all three | It would take the shared state with it, and export most of both. |
| embed a small exported struct in each inode | Each inode would need a second pointer to its parent, and a node can have millions. |
| **an interface of four methods** | An inode does not grow. A question gains 8 bytes, which a new order of its fields wins back. |

A request that does not wait calls none of the four methods. A lookup and a read each still make one allocation, of 160 bytes.
These are nanoseconds for a call of the server's own functions on a stub, in 40 runs of 20,000 calls, taken in turn on a machine with a load of 150. The difference is within the noise.

| | before: least, median | after: least, median |
|---|---|---|
| lookup | 625, 1,022 | 658, 987 |
| read of 4 KiB | 238, 367 | 238, 324 |

No rule changed, and all tests and assertions were kept. The tests of the deadline's rules now call its `Tracker`, and so run under the race detector in CI.
Six stay with the server, to show that it tells the tracker of each read, symlink and failure, and refuses reads ahead. So do those that need a real mount.

`pending.go` stays too, though the plan put it with the deadline. It keeps requests in the shared state, and the tracker needs only one function of it.

## One reader of `/proc` (85994e5a)

Only `sys/procfs` now builds the path of another process's file, or lists processes or their threads. The supervisor's `ID` and the site's `Process` moved there.
It is not named `proc`, since `supervisor/proc` starts and reaps children.

One type for a process proved unsound. Three remain there, since they promise different things.

| type | promise |
|---|---|
| `Thread` | Each read has a limit, and costs a goroutine. It is for a process that the thread may be waiting for. |
| `ID` | Each question is asked anew, with no limit. |
| `Process` | It is what a status file said at one moment, so two can be compared. |

The handover's `process` stays in its package. It is an ID with a time of start, which tells it from a later process with the same ID.
Packages still open files below `/proc/self` themselves, and some parse what `procfs` has read, such as `maps`.

The plan was to save 400 lines. The split [added 741 tokens](size.md#a-search-after-a7cbcbe9), mostly packages' names, and the one reader saved 17.
