# How does a command that a rank starts by name stay frozen?

## The problem

Where only the prefix serves a snapshot, a console script's `#!` line leads to the live environment. Made-up scripts on `PATH` mended that, and brought back three bugs:
[lost output](bugs/frozen-command-loses-output.md), [missing neighbours](bugs/frozen-which-misses-neighbours.md) and [a shell that ends](bugs/frozen-source-ends-shell.md). They were right only when executed.
So the kernel needs another first line, and every other reader needs the true file in its true surroundings.

## The options

Only the first and last were built.

| option | trouble |
|---|---|
| made-up scripts that are valid both for `sh` and for Python | The three bugs, and Perl, R and Ruby. |
| nothing on `PATH` | Every console script that a rank starts runs live code. |
| change the `#!` line for all readers | `cmp` fails, and a copy of the script names a prefix that ends with the job. |
| answer differently if the open is marked as an `execve`'s | The mount skips opens, for speed, and pages are shared by all readers. |
| **answer the lookup by the caller's system call** | **Kept.** |

## What was kept

`PATH` has the `bin` of the environment's twin in `.treecache-scripts`, whose other names are symlinks to the environment's. The kernel keeps no answer for a script there.
A caller that `/proc` shows in any call but `execve` gets the script itself. An `execve` gets a symlink to a *starter*: the script with another first line. The kernel hands the interpreter the name that was executed, so that reads the true script too.

A caller that `/proc` hides, as under Yama's `ptrace_scope=1`, gets the starter. That can be executed, sourced and interpreted, and lies in a tree of symlinks to all that is around the script. Only its first line shows the difference.

A line of over 127 bytes, or a path with a space, goes by a short shell script that runs the interpreter.

## The cost

- Each use of such a script takes a lookup and a read of `/proc`. Before Linux 5.7 an `execve` holds a lock that this read needs, so it should wait half a second there. No such kernel was run.
- A `python` that a rank starts by name has the twin in `sys.executable`.
