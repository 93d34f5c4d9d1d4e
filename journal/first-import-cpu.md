# What can a first `import` save on its cores?

On 4 cores with 4 ranks, a launch of 9.9 s had these CPU seconds. Storage was full for its first 6.8 s, and ranks waited 2.6 s in fetches.

| Python | the stand-in | compressing the memory | the rest of the cache process | the front | others | idle |
|---|---|---|---|---|---|---|
| 16.2 | 3.6 | 2.6 | 5.4 | 2.7 | 1.3 | 6.2 |

The 32-core virtual machine's speed moved by a third between runs. So "ratio" is a launch's time over a quarter of the CPU time of all but the node: Python, the stand-in and the benchmark.
That mostly repeats within 3%, where seconds do not. A warm run gives 0.86.

    tcbench local --workload import --python ENV --ranks 4 --compute --method live

## Options

| | runs | median ratio | verdict |
|---|---|---|---|
| as it was | 6 | 1.75 | |
| 500 µs of timer slack, so that Go's monitor thread wakes less | 6 | 1.69 | not kept: see below |
| that, and two processes of the idle class compress, with the scribe taking over after 3 s | 6 | 1.75 | a loss |
| that slack, and one core compresses in place of four | 5 | 1.75 | a loss |
| that slack, and 3 followers of imports for 5 | 5 | 1.69 | nothing |
| that slack, and [a short queue at storage](sweep-order.md#a-full---reorder) while ranks fetch | 3 | 1.72 | nothing |
| that slack, and 32 MiB of ballast for the collector | 3 | 1.69 | nothing |
| that slack, and S2 | 3 | 1.65 | |
| **S2 for the first 512 MiB that the scribe compresses (kept)**, with no slack, and other work of the day | 5 | 1.65, beside 1.71 | |

[The last entry](first-import.md#what-is-left) expected a second from the idle class, and so did I. Probably what it has not done when the libraries are loaded comes due just as Python needs every core.

S2 took 0.9 CPU seconds where Zstandard took 2.6, and the memory is 198 MiB for 144. It was [turned down before](scribe.md#options), since every later launch carries the extra bytes.
The limit keeps those to about 60 MiB for each launch that writes. A larger one waits for storage, and has cores to spare. The scribe now also holds at most 16 MiB of copies, which gained nothing measurable.

Only separate machines could say what slack costs across links. On four, 1 ms made 2 GB of `input` take 11.7 and 18.8 s for 9.2 and 8.2, though those runs were not in turn.
In turn, 250 µs left `input` level, and `random` took 15.0, 12.1 and 11.5 s for 11.6, 13.3 and 10.4. That much gains `import` 1%.

Reading a library's list of initializers would foresee only one of the 58 chunks of `libtorch_cpu.so` that ranks wait for. It was not built.

## Where it ends

**Both targets are missed.** These ran in turn, at f21ddcd1.

| seconds | 9491830 | now | over a warm run |
|---|---|---|---|
| warm | 3.8, 3.9, 4.3, 4.5, 4.4 | | |
| first launch | 10.4, 12.0, 12.1, 12.3, 11.5 | 10.7, 11.1, 11.2, 9.8, 10.6 | 2.8 to 2.5, for a target of 1.8 |
| its node's CPU, median | 14.9 | 11.7 | |
| second launch | 7.0, 8.1, 7.3, 6.9 | 5.3, 7.4, 6.5, 7.1, 7.6 | 1.7 both, for 1.25 |

One more round met an overloaded machine. Warm took 8.8 s, the first launches 16.9 and 39.7, and the second 16.6 and 24.0.

| by the README's line, on one Slurm node | 9491830 | now |
|---|---|---|
| warm, with no cache | 7.5, 3.8, 5.8 | |
| first launch | 14.6, 13.0, 13.0 | 12.9, 13.0, 13.8 |
| second launch | 9.5, 9.2, 8.8 | 8.0, 9.2, 8.0 |

Storage's 6.5 s alone are 1.5 times that warm run, and Python computes for a second after its last import.
What is left of the node's CPU is about 0.8 ms for each of 6,700 fetches, spread over wake-ups, system calls and Go's scheduler in two processes. Asking for a package's modules in one request could save part of that.
