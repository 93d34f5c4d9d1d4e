# A relative path after `{treecache}` in an exported variable is accepted, so ranks find no input and the job exits 0
Case: `clients-relative-mark-in-variable`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: L2, "a relative path after `{treecache}` is refused with what to write"; L7, the mark works in exported variables too.
- Trigger: a slip in plain use: `export DATA={treecache}$1`, called with `data`.
- Shows: ranks get `.../mntdata`, count 0 of 3 files, and the job is `COMPLETED`. 3 of 3 (Slurm 24.11 and 22.05). The same word as an argument is refused.
- Cause: cmd/treecache/job.go:checkMarks looks only at the command, and by the code not at all in a step after `start`.
- A fix to try: check the environment too, wherever marks are filled in.
