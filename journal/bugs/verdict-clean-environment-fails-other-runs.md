# An error in a rank's child with its own environment fails every parallel `run`
Case: `verdict-clean-environment-fails-other-runs`. Group: `later`. Status: limit.

**Found by** an independent tester (a model), whose note follows. Its script is the test.

Since that note, every live `run` fails for any error, on purpose: nobody need wait for a `run` in the background, so the one that uses its results must fail. To spare the other `run` here would bring that silent wrong answer back, so no fix was tried.

- Kind: a right step fails. 3cbe8d6 has it too (seen in an equivalent job; the one run of this script there gave no result)
- Promise: ready/verdict.md: "Parallel runs do not fail for each other"
- Trigger: a rank's child under `env -i` gets ESTALE, while another run that reads nothing is on another node
- Shows: the other run exits 1. The child is also killed "since no `treecache run` can report its error", though its run is live and does. 3 of 3 runs at c67985ea; the control is right
- Cause: guard.identify takes Runs only from the caller's own environment if that can be read
- A fix to try: with no TREECACHE_RUNS, take those of the enrolled ancestor, which rankOf finds already

**Fixed in part.** The child now counts in its rank's run, so it is not killed and the batch job is not ended. That ending was why the script failed in its set-up. `TestARunReportsTheErrorOfAChildThatHasAnEnvironmentOfItsOwn` failed without the fix.

**Why the rest is a limit.** With that fix the other run still failed, 3 of 3. To spare it was the rule's first form, which gave [a wrong answer](verdict-background-run-takes-error.md). A run that uses another's results gets them by a socket or an ordinary file, which the cache never sees, so it looks just like one that does not.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
