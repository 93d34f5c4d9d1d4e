# After an upgrade from 3cbe8d6, a running job's second stage read the first stage's input
Case: `site-upgrade-from-release-gives-old-input`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Each launch did without the centre's installation, and the job completed.

**Cause.** A command found the job's build by a link that the listener of 3cbe8d6 does not make.

**Fix.** The link is gone. A command looks for the user's `site listener` among the children of the job's holder.

**Cost.** In a job at a site, `run`, `start` and `stop` read the status of each process once.

**Test.** `TestAListenerIsFoundByItsParentAndItsCommand`. The case was right 5 times of 5.
