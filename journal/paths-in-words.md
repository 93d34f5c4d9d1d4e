# Paths in arguments and variables

**Problem.** Where only the prefix serves a snapshot, its ordinary path is live. The rank added the prefix by one piece of code, and the launch foretold that by another.
A tester found three gaps between them: [patterns](bugs/snapshot-pattern-argument-reads-live.md), [lists](bugs/snapshot-list-argument-mixes-versions.md) and [variables](bugs/snapshot-variable-behind-wrapper-is-live.md).

## The rule

A word that names such a tree gets the saved tree, or the launch is refused.

1. `Relocation.WithPrefix` finds each path that begins with `/`, `./` or `../`, at the start of a word or after a separator, a quote, `file://` or an option such as `-I`. Those that lead into the tree gain the prefix.
2. The launch runs that same code, and then follows whatever is left: the word's value, its other paths, and entries with a slash. One that leads there refuses the launch.

A shell script's arguments and variables gain nothing, and so are refused. Its variables pass if it names `TREECACHE_PREFIX`.

## Options

| option | result |
|---|---|
| refuse every word that holds the tree's path | Not built. `OLDPWD`, `CFLAGS` and a prompt would stop right jobs, where the prefix does them no harm. |
| keep `./data/new` as it is, since it may be output | That was the bug. A pattern, a stem and a file that came after the save all look like output. |
| take every variable for a relative path | Not built. A job is often named after its data set, and `SLURM_JOB_NAME` would refuse it. `notTyped` lists what is passed over. |
| give a shell script's variables the prefix | Built in bb2b8da4, and undone: [`$DATA.sorted` was lost](bugs/script-variable-loses-output.md). |
| end a path at any comma or space | Built in bb2b8da4. It took [a name beside the tree](bugs/name-beside-saved-tree-gains-prefix.md) for the tree. Such a word is now refused. |
| refuse each pattern whose start fits the tree | Built in bb2b8da4. It [refused `*/*.jpg`](bugs/pattern-argument-refuses-launch.md) beside any venv. |
| have each rank follow its variables' symlinks | Not built. It would cost storage about 50 lookups a rank. The launcher does it, once for each step. |

## A wrong guess

A script that wrote `$TREECACHE_PREFIX$DATA`, as the manual advises, got the prefix twice and `ESTALE`. Python had always had that fault.
So where a tree is served by the prefix alone, the prefix's own path under the prefix is now a symlink to the top.

## Cost

Output into `./data/new` now gets "Read-only file system", as it does in place or by the absolute path. A variable of the user's whose value is the bare name of the tree refuses the launch, even if it is not meant as a path.

## What is left

A path that the program builds or reads from a file stays live. So does a variable that is set after `treecache plan`, and that goes through a symlink which the plan did not see.
A script that names `TREECACHE_PREFIX` is trusted to add it everywhere. `**/x` is matched only one directory down.
