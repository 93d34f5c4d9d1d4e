# An heir whose reads hang too keeps the lead for a minute

Case: `core4-second-bad-client-keeps-lead`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** Reads hung on the root and on its heir, two nodes of seven. Every new file gave `EIO` for a minute.

**Cause.** For a minute after a trial, another [needed two fetches left](second3-one-item-blocks-handover.md), and the item that caused the first has one.

**Fix.** A node [takes the lead only once it has read the item](../bad-root.md). If the first that tries is bad too, that one file takes 18 s.

**Test.** `TestAHedgeStakesALastFetchOnlyLateAndOnlyForContent`. The case was seen to fail before the fix.

**Tried and wrong.** A job's second trial needed only one fetch left, if it came within 12 s of the first. The case then passed, with data after 19 s. At first that held for listings too, and [one more failed page](failed-pages-exhaust-listing.md) then lost one.
But an heir cannot tell its own bad client from slow storage, so [a slow file could never be read](trial4-slow-read-never-ends.md). That takes one fault, and this bug two.
