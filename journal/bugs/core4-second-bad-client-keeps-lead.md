# An heir whose reads hung too kept the lead for a minute

Case: `core4-second-bad-client-keeps-lead`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** Reads hung on the root and on its heir, two nodes of seven. Every new file gave `EIO` for a minute.

**Cause.** For a minute after a trial, another [needed two fetches left](second3-one-item-blocks-handover.md), and the item that caused the first has one.

**Fix.** A job's second trial needs only one, if it comes within 12 s of the first. It [adds nothing to the wait](last-fetch-holds-its-turn.md) for last fetches, so the file comes after 19 s.
That has a cost when storage itself stalls its reads for over 10 s: what was under way takes its third fetch, and waits until 19 s. After a stall of 14 s it had taken two, and came at once.

**Test.** `TestAnHeirThatIsStuckTooGivesWayWhileLastFetchesArePutOff`, seen to fail.

**Tried and wrong.** At first that held for listings too. A third root then began one on its last fetch, and [one more failed page](failed-pages-exhaust-listing.md) lost it. So two bad clients still keep the lead while a listing with one fetch left is under way.
