# Did the work for small machines slow anything else?

4be865c against 66acd12, in turn, three times, with one `tcbench` on an otherwise idle virtual machine of 32 cores. Every answer was right.

    tcbench local --compute --files 3000 --bytes 450MB --ranks 16 --treecache BUILD ...

The stack is small so that all cases fit one sitting. Its first launch has a floor of about 5 s, and its second of 1.7 s. Times are seconds until the slowest rank is done.
The host was busy during 4be865c's first round, which was up to three times as slow, so compare the other two.

| case | method | 4be865c | 66acd12 | |
|---|---|---|---|---|
| 16 ranks | first launch | 14.34, 6.72, 6.72 | 6.92, 6.50, 6.46 | |
| | second launch | 2.07, 1.99, 2.08 | 2.17, 2.19, 2.22 | slower |
| | snapshot, unpacked | 0.83, 0.74, 0.74 | 0.83, 0.82, 0.76 | |
| | its second launch | 0.80, 0.70, 0.71 | 0.79, 0.85, 0.77 | |
| | snapshot, `--unpack=no` | 7.74, 6.98, 6.70 | 4.57, 3.73, 3.69 | faster |
| | its second launch | 2.37, 2.02, 1.98 | 1.19, 1.13, 1.18 | faster |
| 100 ranks | first launch | 15.16, 10.59, 8.14 | 12.97, 9.29, 9.61 | |
| | second launch | 2.73, 2.57, 2.50 | 2.79, 3.07, 2.86 | slower |
| | snapshot, unpacked | 1.95, 1.78, 1.75 | 1.95, 1.87, 1.86 | |
| | its second launch | 1.90, 1.82, 1.72 | 1.88, 1.88, 1.79 | |
| | snapshot, `--unpack=no` | 18.36, 13.66, 12.76 | 8.35, 7.64, 7.09 | faster |
| | its second launch | 3.04, 2.49, 2.37 | 2.03, 1.89, 1.94 | faster |
| `mixed` | first launch | 2.64, 2.58, 2.56 | 2.62, 2.57, 2.75 | |
| | second launch | 2.20, 2.15, 2.14 | 2.20, 2.40, 2.35 | slower |
| `--reorder` | second launch | 2.34, 2.38, 2.38 | 2.67, 2.64, 2.51 | slower |
| `--late 2s` | second launch | 2.75, 2.65, 2.69 | 2.81, 2.86, 2.77 | slower |
| `view` | first launch | 18.08, 15.16, 14.03 | 14.35, 13.75, 13.32 | |
| | second launch | 6.67, 5.82, 5.71 | 3.79, 3.73, 3.77 | faster |
| `--cores 4`, 4 ranks | first launch | 24.56, 8.97, 8.31 | 8.10, 6.53, 7.25 | faster |
| | second launch | 3.75, 2.51, 2.25 | 2.41, 2.31, 2.29 | |
| `samples`: 2,000 files, 3 epochs | | 3.24, 3.23, 3.22 | 3.24, 3.22, 3.23 | |
| `random` in 1 GB | | 1.51, 1.40, 1.42 | 1.43, 1.37, 1.37 | |
| `mmap` of 1 GB | | 1.22, 1.00, 1.03 | 1.12, 1.07, 1.12 | slower |
| `input` of 1 GB, 100 ranks | | 11.93, 9.76, 9.53 | 12.91, 10.71, 10.57 | slower |
| `import`, 28 ranks | first launch | 12.94, 10.11, 9.65 | 11.50, 10.51, 10.87 | slower |
| | second launch | 7.24, 6.24, 6.27 | 6.31, 5.89, 6.04 | |
| | its operations | 5,510, 5,549, 5,573 | 9,531, 10,094, 9,990 | more |
| | snapshot | 6.70, 6.14, 5.90 | 6.82, 6.43, 6.44 | slower |
| `import`, 100 ranks, first round only | first, second, snapshot | 23.68, 17.74, 16.43 | 16.03, 14.42, 13.51 | |

What goes through FUSE without unpacking gained a quarter to a half. Second launches of the stack lost 0.1 to 0.4 s, and 100 ranks in step lost a tenth.

## The slower rows again

The same way, against 19209b1, with a stack of 10,000 files and 1.5 GB, so that a cost for each file would show. A second launch's operations take 5.6 s at storage's rate.

| case | method | 4be865c | 19209b1 | |
|---|---|---|---|---|
| 16 ranks | second launch | 6.04, 5.93, 5.95 | 6.91, 6.88, 6.90 | **16% slower** |
| 100 ranks | second launch | 7.24, 6.61, 6.66 | 8.74, 8.46, 8.60 | **29% slower** |
| `--late 2s` | second launch | 5.99, 5.93, 5.94 | 6.96, 6.86, 6.93 | **17% slower** |
| `mixed` | second launch | 6.49, 6.37, 6.42 | 6.38, 6.36, 6.38 | |
| `--reorder` | second launch | 11.00, 11.25, 11.61 | 9.21, 8.85, 8.98 | faster |
| `mmap` of 1 GB | | 1.02, 0.98, 1.02 | 1.15, 1.06, 1.09 | 7% slower |
| `input` of 1 GB, 100 ranks | | 10.43, 10.62, 10.68 | 10.79, 9.74, 9.12 | |
| `import`, 28 ranks | first launch | 10.37, 9.54, 10.69 | 10.07, 9.81, 10.76 | |
| | second launch | 6.32, 6.26, 6.90 | 5.98, 5.73, 6.78 | |
| | its operations | 5,531, 5,534, 5,579 | 5,424, 5,422, 5,427 | |
| | snapshot | 5.96, 5.67, 6.03 | 6.42, 6.27, 7.50 | 8% slower |

The operations of `import`, and 100 ranks in step, are back where they were. The second launch's loss is no fixed cost: with 16 ranks it grew from 0.15 s to 0.95 with the stack,
for the same operations. The cause was that a rank waited at a gate for a step that ran at a prefetch's pace. [A gate now hurries its step](trace-in-steps.md),
and the two second launches take 5.9 and 6.8 s. `mmap` and `import` from a snapshot stay slower.
