# Storage serves one file 11 to 21 times when its replies to the root are lost

Case: `recovery-lost-replies`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** The root's connections were reset for 4 s whenever data was on its way. The server counted 11 fetches of one file.

**Cause.** A read that failed was taken for one that storage never served, so its grant was given back at each retry.

**Fix.** A failed read, `readlink`, page of names, or lookup of an unlisted name keeps its grant. The next try takes a new one after 5 s, and the last after 15 s more, each once storage has answered a `stat`. A guess leaves the last fetch.
It costs what was in flight at an outage one fetch and up to 5 s, and a file whose reads fail for 20 s while its `stat` works is [lost to the job](recovery3-read-outage-kills-file.md). With `--max-fetches 1`, each fetch now takes a `stat` first.

**Test.** `TestARequestWhoseReplyMayHaveBeenLostIsMadeAgainOnlyWithLeave` and `TestARequestThatStorageMayHaveServedKeepsItsGrant`.

**Tried and wrong.** The tester proposed a refund whenever the next `stat` fails too. But an outage that begins while a reply is on its way looks just like that, so a flapping link would still have no bound.
