# At a centre, a process with another group than its job cannot enter the prefix

Case: `centre-other-group`. Section: 6. Status: open.

**Found by** an independent tester (a model) of a centre's installation.

**How it showed.** Under `sg project`, `test -e` found no file under `/treecache`, and the job exited 0. So it did by `ssh` into a job that was submitted under `sg`.

**Cause.** Without `allow_other`, the kernel admits only the mount's user and group. It refuses others before any request is made, so neither the front nor the holder hears of it.

**Fix.** None. `allow_other` would mend it, and would let Slurm start tasks in the cache too. But the user's own process serves the mount, so they could then show root or another user any bytes, or hang root's daemons.
