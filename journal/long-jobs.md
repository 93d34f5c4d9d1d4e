# How does a long job survive its user's day?

**Problem.** The view is taken lazily. `conda create` adds hard links, and an uncached Python adds a `__pycache__`. Each moves the stamp of something that the job has yet to read, and a late import then kills the ranks.
[Stamps cannot tell that from an overwrite](bugs/new-conda-env-kills-running-job.md). So whatever may be needed must be read while storage can still vouch for it.

| option | verdict |
|---|---|
| preload the environment | Right at once, but ranks wait a minute for files that they never use. |
| keep a digest of each file, and serve a changed stamp if the bytes match | An earlier trial did so. It survives eviction, but it is a second rule by which bytes are trusted, and pieces have no digest. Not built. |
| **fetch the rest slowly, and let the replicas keep it** | No new rule of validation. Caches now have half of the disk, so an environment nearly always fits. |

**Decision.** After `--secure-after` (2 minutes), the root lists the job's conda environments and venvs, and then fetches their files, below every other priority.

- It takes 32 items, and rests for a second or four times as long as they took. So 40,000 files take over 25 minutes, and it slows down on busy storage.
- It stops at a fifth of what the caches keep, at 32 GiB, or when the caches are full. Listings stop at 200,000 names. It leaves out other environments inside one, conda's `pkgs`, and named input.
- What it fetches is not added to the memory or the order, or the next launch would pay for it at its start.
- A new root repeats at storage nothing that the job still has. With `--max-fetches` under 3, and in an array's task, it does nothing.

**Gain.** On three Slurm nodes, a hard link was made 12 s into a job. With `--secure-after 2s` the late import worked, for 110 calls in all. With 0, the ranks were killed, after 59. It was not run at full size.

An independent tester (a model) secured a venv and its base, of 786 names and 60 MB, on three nodes. It was run with a launch memory, with small caches, with the root's cache process killed twice, with storage failing or stalled, and with files removed and linked meanwhile.
No rank had an error or a wrong byte, nothing was fetched a third time, and securing neither grew the memory nor slowed the job's end. It [took too much of small caches](bugs/securing-outgrows-small-caches.md).

**What remains.** A change in the first minutes still kills the job, so the two bugs stay open. So does one to a file that input has since pushed out of the caches, or whose replicas are both lost: that is what digests would mend.
A site's automatic cache secures only environments that it knew of at its start. Other software, such as a Julia depot, is not secured.

## The clock

A launch reads storage's clock by making a directory, which changed a directory that another job might have yet to list. It now does so in `~/.local/state/treecache`, if that exists on the same file system, with no symlink on the way.
On any other storage [the bug](bugs/review-launch-changes-directory.md) remains.

## One walk

Securing had a walk of its own, with seven bugs in 177 lines: it counted each chunk as a MiB, took names of unknown type for files, dropped every error, and had its own rules for what to skip.
It is now a `walk`, like the preload and the hold, with a `goesOn` for its pace and room, and a filter for names.

- A failed item is tried again, and may take a second fetch, but never the last. A read that hangs holds up the others for one deadline.
- The shortcut for remembered files is gone, since another job can evict the memory. Such a file now costs three operations and room in the caches, where it cost one `stat`.
- Other environments inside the job's are still left out. A conda base can hold dozens, which would use up the room.
- Starting sooner was not tried. It cost 18,500 calls in a trial, and needs CI's budgets to be measured first.
