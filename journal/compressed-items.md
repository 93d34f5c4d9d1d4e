# Where should a first launch compress?

## The question for separate machines

On eight machines a node of a first launch uses 120 CPU seconds, and the root's machine ends last. One large machine has no links that cost CPU,
no dear first touch of memory, and too few cores for eight nodes of four. So only separate machines can say where those seconds go, and what compressing at the heads of stripes gains.
