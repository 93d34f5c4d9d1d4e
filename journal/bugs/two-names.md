# Two paths were one item
Case: `two-names`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** Two names in one directory both gave the first file's bytes.

**Cause.** An item's ID was an unkeyed XXH3 of its path, whose collisions are easy to make.

**Fix.** IDs are SipHash-128 under a secret of the job. See [keyed-ids](../keyed-ids.md).

**Test.** `TestEveryPartOfAnIDDependsOnAllOfTheSalt`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
