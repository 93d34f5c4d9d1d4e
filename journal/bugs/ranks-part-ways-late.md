# Ranks that start alike, and later all want different files of their software, get `EIO`
Case: `ranks-part-ways-late`. Status: open.

**Found by** the author of [waves](../waves.md).

**How it shows.** 640 readers wait 5 s, and then each opens its own file. Storage needs 38 s for those, and the last get `EIO`. With no wait they start in waves, and none fails.

**Why no fix exists.** Once the calls have begun, storage cannot answer the last within 30 s, and promise 3 demands an error. So the files must come before the calls.
But until that moment the job looks exactly like one that goes on in step and never wants them. To fetch them first would make every large first launch wait for all of its software. A refusal would stop those too.

**Tried** in 437db2f4: the last wave waits until storage could give the rest of the software in time. The script was then right, in one run.
But a simulated large launch in step that loads one file took 51 s, for 0.7. Every large launch would pay that, so it was removed.
To fetch the rest meanwhile, with no wait, would not serve the script: after its 5 s, storage still needs 33.

**Remedy.** `--preload` of the software, with which the case was right.

An independent tester (a model) agrees that it is a limit, by running the script and by reasoning.
