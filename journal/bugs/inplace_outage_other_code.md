# Half a second of errors above a tree in place runs other code, and the job can exit 0

Case: `inplace_outage_other_code`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** Storage failed for 0.5 s between two of the job's looks. All three ranks imported the next copy on their path.

**Cause.** The directories above the bind are storage's, and a walk that fails there never reaches the cache.

**Fix.** None was built. The same job with no cache does the same.

**Tried and wrong.** Two ways were thought through. Each node could refresh those directories before its kernel forgets them, but at 9,600 nodes that is more than storage serves, even while ranks are idle.
To cover them with directories of our own would hide whatever is made beside the tree during the job, against rule 1.
