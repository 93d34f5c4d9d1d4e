# A listing above storage omits a mount that the root node lacks

Case: `site-listing-omits-storage-that-root-lacks`. Status: open.

**Found by** the developer (a model) who [made a lookup of such storage fail](site-first-node-lacks-top-directory.md).

**How it shows.** The first node has no `/data`. On the second, which has it, `ls /treecache` omits it, and `/treecache/d*/input` matches nothing. The job exits 0.

**Cause.** A local directory lists the ways to the root node's mounts.

**Not tried.** To fail the listing would end a job that only lists `/treecache`. To add the name would end one that runs `ls -l` there. A description that holds every node's mounts would make the answer right.
