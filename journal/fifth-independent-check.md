# Do the promises hold after the fixes?

An independent tester (a model), who wrote none of the code, recorded clients' calls at e19eb9d and checked them against [the promises](promises.md). It used no Slurm or NFS.

| run | calls | faults | result |
|---|---|---|---|
| 512 nodes on one machine, once | 173,841 | an interior node killed and one paused; the root paused, and its heir killed | no unexpected answer; the slowest call on a healthy node took 5.5 s |
| 17 runs of 3 to 12 nodes: live, from a memory, from a snapshot, in place and held | 2,498,637 | 239, and 922 attempted changes to storage | no wrong byte, false "not found", accepted write or third fetch; the slowest call took 25.0 s |

The checker found all 25 wrong answers that were planted for it. Eight of the 17 runs drew complaints:

| complaints | what | why |
|---|---|---|
| 295 | a changed directory showed later attributes | a documented limit. Two showed a later mode, which is [open](bugs/proof2-chmod-and-new-name-admitted.md) |
| 21 | a short read of a changed file | [open](bugs/short_read.md) |
| 448 | `EIO` while storage failed above a tree in place | [open](bugs/inplace_outage_other_code.md) |
| 58 | `ESTALE` below a changed mode; status 1 from a node that was ended under ranks | as documented; the checker predates that |

It found [one regression](bugs/final4-reused-job-file-serves-old-snapshot.md), since fixed, and [one more bug](bugs/final4-clean-restart-beside-frozen-node.md).

## Leads that nobody has reproduced

- One lookup took 22.3 s across a 4 s failure of storage, probably in the wait before a last fetch. A slightly longer failure might give `EIO` before the documented 10 s.
- At 512 nodes a new root gave way as stuck, though storage was well.
- By the code, a dangling link from `site-packages` into a `--software` tree leads to live storage.
- Digests of 200 GB of input that was written just before the launch take 200 MB of each node's `/dev/shm`.
- From other testers: the end report loses storage's counts when the root's cache process restarts; Grid Engine's and LSF's job numbers are not known; `time -o python ./x` takes `python` for the program; a script that its owner may not execute ran once; killed saves leave `.treecache-clock-*` behind.
