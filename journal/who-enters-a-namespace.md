# Who enters a user namespace

**Problem.** With no site installation, a tree is shown at its own path in a user namespace. `--snapshot` always took one, and `--software` often did. Eleven open bugs came from that. In the worst, [`cp -p` opened a project's file to another group](bugs/userns.md).
A script could also [launch past its shims](bugs/clients4-script-path-passes-shim.md), and where namespaces were forbidden, named software fell back to storage.

## The rule

| launch, without `/treecache` | trees in place |
|---|---|
| `start`, or a shell script in a job (`Allocation.IsScript`) | none |
| a user with a further group, and no `--in-place` | none |
| a machine that forbids user namespaces | none |
| any other | as before |

Where there are none, `software.Find` treats a snapshot as a named tree, and still works out what would have to be in place. If that is anything, the launch is refused, and the list becomes the flags that it names. So one search both plans and refuses.

The prefix serves a tree if the ranks' program or a search path leads there and no binary names it, or if the user names it by the prefix or by `--path`. For a snapshot, an ordinary path is a wrong answer and not only a slow one.
So `Relocation.MissedBy` follows each word of the command, at the launch, at each later step, and in each rank of `treecache exec`. Those ranks each look their arguments up on storage, which a launcher does once.

## Options

| option | result |
|---|---|
| no namespace for anybody | Reported of an earlier try, and not repeated: it ends nine rows, but modules with RPATHs are then cached only at a site. |
| warn, as before | The leak stays, in a job that named no such risk. |
| **the rule** | Three rows are refused, and [one is fixed](bugs/link-in-place-reached-indirectly.md). Seven stay as limits that a user with a further group must ask for. [One limit is new](bugs/console-script-sees-unnoticed-edit.md). |
| also delete the ranks' `srun` shim and the fork agent | Not done. Neither serves scripts, and without them a wrapped rank's workers [read and write live storage](bugs/clients4-workers-miss-in-place.md) again. |
| count every command but a launcher's line as a script | Not done. It would refuse `treecache run -- python train.py` in an array of one-node jobs. |
| serve `pip install -e` by adding to `PYTHONPATH` | Not done. That moves the directory before the standard library, which can change what is imported. A package beside the script needs nothing, and otherwise the refusal gives the line to export. |

What went is the fallback: a host that cannot serve a tree in place now fails, and the hosts no longer agree to do without.

## Cost

Of 206 tests in `e2e` that name one of these flags or follow the manual, about 60 were refused at first, since the tests' users have a further group. Nearly all had a shell as their rank, and now give `--in-place`. Real wrapper scripts need the same.
The product grew by about 2,500 tokens, since the checks are new and the namespace's own code still serves wrapped ranks.

## Wrong guesses

- The first version refused a purged environment, whose program only the snapshot has. The launch now leaves that check to the ranks.
- It gave a script any named code by the prefix. The parity job `sweep` edits a configuration between steps and finds it from `__file__`, and all three steps failed. With other timing they would have read an old one. A script now gets only environments, its working directory and input.
- It took every argument in a named tree for one that gains the prefix, so `./data` read live files if it was a symlink in a project. So did a bare word for a tree that had been moved.
