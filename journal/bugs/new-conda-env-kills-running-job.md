# `conda create` kills a running job, by adding hard links

Case: `new-conda-env-kills-running-job`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** Files that the new environment shares gave `ESTALE`.

**Cause.** A new link moves the change time, as a write does whose modification time is then put back.

**In part.** A long job now [secures its environment](../long-jobs.md). The script makes its link at once, and so still shows the bug.

**No fix by stamps.** Storage keeps no older count of links, so to admit such files would admit `cp -p` over any file that has two.

That was checked. A file that had gained its second link, and one with two that `cp -p` had overwritten, showed the same mode, links, size, blocks and modification time, and a new change time.
Only the bytes differed, so no proof from attributes can admit the first.
