# With a long `--deadline`, a storage error of one second stalls a read for far longer than the 5 s that the manual gives
Case: `core-long-deadline-delays-retry`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: long stall
- Promise: edge-cases.md: "A file's second try comes 5 s later"; C18: reads work again when storage is back.
- Trigger: `--deadline 1h`, one machine, and the stand-in fails for 1 s under one read.
- Shows: The read is still waiting 40 s later, when the script ends; by the code it waits 10 minutes. With the default deadline it ends soon. 3 of 3 runs; the control passed each time.
- Cause: origin/grant.go:awaitNextFetch sleeps Patience/5, and lastFetchWait 3/5 of it. The launch itself advises deadlines of up to 5 minutes.
- A fix to try: Cap the first wait at 5 s.
