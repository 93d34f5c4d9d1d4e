# Each missing name in a huge directory is asked of storage, though the node has its listing
Case: `core-listed-huge-directory-misses-cost`. Group: `later`. Status: limit.

**Found by** an independent tester (a model). The cause is read from the code.

- Kind: needless load
- Promise: C13, B12.
- Trigger: No fault. A rank lists 60,000 names, and then looks for an optional file beside 3,000.
- Shows: Storage is asked for each: 4.5 s, against 0.1 s and none with 20,000 names. 3 of 3 runs; the control passed each time.
- Cause: view/live.go:ruleOut uses only modestList, and the root uses the published listing only after an ESTALE.

**Tried.** In e779cfa8 a whole listing ruled names out, and the script was right in 5 of 5 runs. But that [gave a wrong answer](listed-huge-directory-hides-name.md), so an independent tester (a model) took it out again.

**Why it stays.** Only storage can tell a missing name from one that it does not list. Smaller directories [take that risk](hidden-name-is-missing.md), since an import makes thousands of misses. A huge one never has, and load is no reason to begin.
