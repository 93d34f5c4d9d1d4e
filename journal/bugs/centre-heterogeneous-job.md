# At a centre, each component of a heterogeneous job has its own snapshot

Case: `centre-heterogeneous-job`. Section: 6. Status: open.

**Found by** an independent tester (a model) of a centre's installation.

**How it showed.** One `srun --het-group=0,1 cat` printed the old and the new content of a file that had changed between the components' first uses.

**Cause.** Each component is a job of its own to Slurm's prolog, with its own ID and hosts. The key and the voters follow from those.

**Fix.** None was built. Every host would need the hosts of all components, which its prolog is not given. To show such a job storage would mix versions as well.

To end the job when a second component starts a cache would be loud, but would also fail every such job whose files never change.
A shared instant would give `ESTALE` only for a changed file. It needs a key that the components share, and a planner that can pin paths as of an earlier instant.
