# A step that starts on a frozen node waits for as long as the freeze

Case: `watch3-step-hangs-on-frozen-node`. Section: 12. Status: fixed.

**Found by** an independent tester (a model) of the ranks' watcher and other fixes.

**How it showed.** `exec` had no answer for 60 s.

**Cause.** Its calls to the front have no deadline, and its watcher starts only once they are answered.

**Fix.** Until it has a watcher, `exec` watches the front itself (`supervisor/frozen.go`). Once that has neither run nor waited for a core for 22 s, the rank is refused, with status 1.
It counts ticks, so a suspension of the whole job is one. Nothing is killed, and a node that thaws takes later ranks.
The cost: a rank is also refused if the front has waited for a disk for all that time. A rank that can have no watcher, as in another PID namespace, still waits if the node freezes later.

**Test.** `TestARankThatComesToAFrozenNodeIsRefused`, seen to fail.

**Tried and wrong.** Only on paper: a plain deadline would refuse ranks on a node that is merely overloaded.
