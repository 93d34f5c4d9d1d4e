# A directory that gains a subdirectory during the job shows its new time and link count
Case: `directory-shows-later-attributes`. Group: `weak-proof`. Status: limit.

**Cause.** The root first looks at the directory after the change. No byte or name is wrong.

**Why no fix exists.** Storage keeps no older attributes, and the directories that a job will use are not known at its start. So there are three answers: the later attributes, invented ones, or an error.

- Fixed or capped attributes are invented too, fail the same script, and would be copied by `cp -a` and `tar`. This was reasoned, and not built.
- `ESTALE` for every changed directory, and a crawl of directories at the start, were [both built and dropped](proof2-chmod-and-new-name-admitted.md). With the first a plain `cp` beside the input failed the job. The second only moves the bound.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
