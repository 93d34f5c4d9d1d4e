# At a centre, each component of a heterogeneous job has its own snapshot

Case: `centre-heterogeneous-job`. Section: 6. Status: refused.

**Found by** an independent tester (a model) of a centre's installation.

**How it showed.** One `srun --het-group=0,1 cat` printed the old and the new content of a file that had changed between the components' first uses.

**Cause.** Each component is a job of its own to Slurm's prolog, with its own ID and hosts. The key and the voters follow from those.

**Refusal.** Such a job gets no automatic cache. Its first use of `/treecache` ends it before that call returns, and says to write `treecache run -- srun ...`, which gives all components one cache.
Slurm 22.05 and 24.11 both give each component's prolog `SLURM_HET_JOB_ID`. A job that never uses the prefix notices nothing.

**Cost.** Such jobs worked if their files never changed, and must now be edited.

**Not built.** One cache for all components needs their hosts, which a prolog is not given. To show such a job storage would mix versions as well.

**Test.** `TestAHeterogeneousJobIsRefusedTheAutomaticCache`, on both releases.
