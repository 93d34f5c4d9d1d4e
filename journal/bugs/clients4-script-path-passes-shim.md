# A script that resets `PATH`, or puts Slurm's directory first, launches ranks that read live storage for a tree in place

Case: `clients4-script-path-passes-shim`. Section: 6. Status: refused.

**Found by** an independent tester (a model) of the clients.

**How it showed.** The script began `#!/bin/bash -l`. Its ranks read new bytes and wrote in the tree, and the job exited 0.

**Cause.** Only the shim's place on `PATH` wraps a script's ranks.

**Fix.** By [the rule for namespaces](../who-enters-a-namespace.md), a script with no `/treecache` is refused a tree in place. The error says to put `treecache run` before each launcher's line.
A driver that is no shell counts as one process. If it resets `PATH`, its workers share [the limit of those that `ssh` starts](ssh-ranks-read-live-in-place.md).

**Test.** `TestWithNoSiteAScriptIsRefusedADirectoryInPlace`.

**Tried and wrong.** An exported function `srun` did outlast both changes of `PATH`. But `timeout srun` and `sh` passed it by, and it made `[ -x "$(command -v srun)" ]` false, which is a new wrong answer.
Two more were reasoned through, and not built. To count Slurm's steps would fail a right job whose unwrapped step never touches the tree, and nothing of ours sees what that step reads.
To bind the shim over the real `srun` in the namespace would run that from another path, which breaks one that finds its libraries or its centre's files from its own.
