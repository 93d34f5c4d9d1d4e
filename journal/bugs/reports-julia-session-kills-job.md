# Loading a Julia package outside the job kills a rank that loads it later
Case: `reports-julia-session-kills-job`. Group: `daily`. Status: open.

**Found by** an independent tester (a model) of 57faf446.

**How it shows.** A job has a Julia depot cached. Another session loads a package, and Julia touches its compiled file. A rank that then loads it is killed, though no byte has changed.

**Cause.** That of [a new hard link](new-conda-env-kills-running-job.md): stamps cannot tell a `touch` from a write. A long job [secures](../long-jobs.md) only its conda environments and venvs.

**Runs.** It showed in one run at a7cbcbe9, in which a shell did as Julia's loader does. No fix was tried.
