# At the end of a healthy job, the nodes that were left elected a new root

Case: `job-end-elects-a-root`. Status: fixed.

**Found by** `TestInTheLargeJobWithNoCommandOnlyTheRootAsksStorage` in CI. An independent tester (a model) saw it fail 18 runs of 20, traced it, and wrote the fix.

**How it showed.** A second host asked storage, and up to 17 files were read twice, with no fault.

**Cause.** Hosts leave up to 250 ms apart, and with 4 or 5 hosts the root went first. The others found its port closed and elected one of themselves, which fetched the prefetches that were still wanted.

**Fix.** The root's cache process stays until too few nodes are left for an election (`outlastVoters`), for 2 s at most.

**Cost.** The root's host can end up to 2 s later.

**Test.** That same test, unchanged but for what it prints: a failed count now shows each host's share.
It then passed 20 runs in a row on a busy machine.

**At 200 hosts,** each a network namespace under `treecache run --hosts`, with slow storage and prefetches under way: no other host became the root in three jobs, and nothing was fetched twice in eight. The old code was not run there.
