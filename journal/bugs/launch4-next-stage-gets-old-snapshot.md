# A `run` that a leftover rank calls joins the cache of a run that has ended

Case: `launch4-next-stage-gets-old-snapshot`. Section: 6. Status: limit.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** A first stage wrote a result, and started the next with `nohup`. That one's `run` missed the result, and exited 0.

**Cause.** A leftover rank keeps the agent alive, as for a while [a child did](clients4-child-loses-cache.md), and a live agent was taken for a running cache.

The case has a child call it, and passes since children keep no cache. With a rank that `treecache exec` has wrapped, as in the script that is expected to fail, it still shows.

**Fix.** None. One was built and undone.

**Tried and wrong.** An agent that was told to end after its ranks removed its socket, and a `run` there then started a new cache. An independent tester (a model) found three jobs that this broke:
a cancelled rank that was saving its work was refused, so was a rank of a step with several, and with a tree in place no new cache could be mounted (`last4-cancelled-rank-loses-run`, `last4-leftover-srun-rank-loses-run`, `last4-leftover-run-in-place`).

**Why no rule passes both.** In the case and in those three jobs, a wrapped rank that has outlived the command of `run` calls `treecache run`. The one wants a new view, and the others need the view that they are in.
Only the script's purpose differs. The rank keeps one view for its whole life, which is what promise 1 says.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
