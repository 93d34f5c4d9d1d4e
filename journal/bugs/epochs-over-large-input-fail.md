# A fourth pass over input that outgrows the caches fails

Case: `epochs-over-large-input-fail`. Section: 12. Status: limit.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** The fourth pass gave `EIO`.

**Cause.** What no cache can hold must be fetched for each pass, and promise 2 allows three fetches.

**Fix.** None is possible. A fourth fetch breaks promise 2, and an error breaks only the aim to carry on, so the numbered promise wins. The error names `--max-fetches`, and the launch says before ranks start how many passes the input allows, and the `--max-fetches` or the number of nodes that would do. It is not refused, since the command does not show how many passes ranks make. [Caches now take half of the disk](../whole-disk.md), so more input fits.

An independent tester (a model) agrees that it is a limit, by running the script and by reasoning.
