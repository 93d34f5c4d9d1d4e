# A root whose own path to storage crawls keeps the lead
Case: `recovery-slow-storage-path`. Section: 10. Status: open.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** With that path capped at 8 Mbit/s, 13 of 16 ranks on healthy nodes got `EIO`.

**Cause.** The checkup is one small stat, which gets through.

**Fix.** None was tried, for lack of time. Another voter could time a fetch under the root's grant.
