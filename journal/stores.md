# How can pages be pushed into the kernel safely?

`FUSE_NOTIFY_STORE` fills the page cache with no request and no wake-up. On the yardstick it saved 3 to 4 s of 11 against a helper's reads. It has two hazards.

- A store waits, unkillably, for a page that is being read. Only the storing process can answer that read, so if it is killed just then, it and the reader stay for good.
- Before Linux 6.11 and its backports, a stored page keeps old memory beyond the file's end (CVE-2024-44947). A mapping shows that where POSIX promises zeros, and compilers rely on those. CI's kernel has the fix, and many clusters' will not.

| design | verdict |
|---|---|
| a helper reads each file | Safe, and what the old build did. It costs a request for each 128 KiB, and a copy. |
| leave each file's last page to a read | Most files are a page or two, so most of the gain would go. |
| a secret name with the size padded and valid for no time; a real lookup ends the stores under a lock (0bebc53) | **Gave a wrong size.** See below. |
| **a secret name, the stores, a second secret name with the true size, and only then a real one (kept)** | One more lookup a file, about 1 CPU second for the stack. |

## The wrong size

The kernel ignores a lookup's attributes if the inode has changed since the request was sent. I had seen that, and made the padded size expire at once, so that the next `stat` or `open` would ask again.
An independent check then called `statx` with `AT_STATX_DONT_SYNC`, which does not ask: 24 of 32,000 calls gave a padded size. It also noted that a lookup waited for a store while it held the table of inodes.

Both had one cause: a real name could lead to an inode that was not finished. Now it cannot. A blank is in no table until the warmer has confirmed its second lookup, and a rank that comes sooner gets a new inode.
No lock is shared with a store, and the safety argument is one sentence. The same probe then gave 0 wrong of 192,000.

A rank that overtakes a fill would waste it, so its lookup first waits up to 250 ms from the fill's start, unless that is a sweep's.

## A limit that is not ours

Until late 2025, Linux could reclaim a FUSE inode whose read-ahead was still unanswered, and wait for that page in whichever thread was allocating memory. If that is a server's thread, another of its threads
must answer. Ours has others, unless all are killed in that moment. Any FUSE server that allocates has this window, and stores allocate more. It was found by reading, and never seen.

[The fourth check](fourth-independent-check.md) has the counts of kills, here and on a 6.1 kernel.
