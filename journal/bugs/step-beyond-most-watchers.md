# A step that comes while a node has all the watchers that it allows has none once those have ended

Case: `step-beyond-most-watchers`. Section: 12. Status: fixed.

**Found by** the developer (a model) who fixed [`watch4-watchers-spend-descriptors`](watch4-watchers-spend-descriptors.md).

**How it showed.** With `ulimit -Hn` 1024, a 33rd step began while 32 others ran. They ended, all of the node's cache processes were killed together, and the step's worker, in a session of its own, imported the wrong copy.

**Cause.** The supervisor admits one watcher for every 32 of its open files, from 32 to 256. A rank that is turned away does not ask again, and only a watcher kills such a worker once the node's own processes are gone.

**Tried and undone.** With no bound, watchers [used up the front's files](watch4-watchers-spend-descriptors.md), and ranks were refused with no fault at all.

**Fix.** The bound was there because each watcher held one of the supervisor's files. Watchers of whole steps now share one pipe, whose byte none of them takes out, so none is turned away.

**Cost.** A process for each further step, of about 1.7 MiB by the earlier figures.

**Test.** `TestEveryStepGetsAWatcherThatTakesNoneOfTheSupervisorsFiles`. The case's script passed in its one run afterwards.
