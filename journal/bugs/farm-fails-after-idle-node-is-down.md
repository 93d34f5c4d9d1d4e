# With one idle node down, a farm failed on healthy nodes after about 1,000 tasks

Case: `farm-fails-after-idle-node-is-down`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Each later task read its file, waited 30 s, and failed for want of the launcher's word.

**Cause.** Orders travel on the input of one `srun`. That keeps each block until every node has taken it, and reads no more once 2,048 wait for a node that is down.

**Fix.** A host counts as deaf once it has waited 7 s in vain for orders, has answered a barrier only by the tree, or has lost its stream. It then gets all orders by the tree, and one with no stream is asked for its state every second. The first run that meets this waits up to 10 s. A launcher with no route to the hosts' ports cannot do it.
To send fewer lines would only put the failure off. The tree's questions and hosts' states each have a new field.

**Test.** `TestHostsThatNoLongerHearTheirStreamGetTheirOrdersByTheTree`. Only the case has Slurm's part, since that takes 1,600 tasks.
