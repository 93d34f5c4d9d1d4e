# The launch asks storage again without limit when its replies are lost

Case: `launch-lost-replies`. Section: 10. Status: fixed.

**Found by** a developer (a model), as the rest of [`recovery-lost-replies`](recovery-lost-replies.md).

**How it showed.** Replies with a directory's names were lost for the launch's first 3 s. Storage served that listing 13 times.

**Cause.** The planner reads before there is a ledger, and retried for 5 s. The root learned only whether it had spent one fetch or none.

**Fix.** The planner counts each request that storage has or may have served (`storage/tally.go`), and the root subtracts those of what is not pinned. After a lost reply it asks once more, 5 s later, which leaves the root one fetch. Only the review of a pin may take a third.
One lost reply now delays a launch by 5 s. A lower `--max-fetches` [lowers those limits](planner-ignores-max-fetches.md).

**Test.** `TestThePlannerCountsLostRepliesAndLeavesTheLastFetch`, `TestThePlannerCountsLostPagesOfNames` and `TestEveryFetchOfThePlannerCounts`, seen to fail. The case now lists twice.

**Tried and wrong.** Nothing else was tried.
