# Healthy nodes get `EIO` if the root node's mount fails while storage stalls for 10 s
Case: `failing-root-in-a-stall`. Group: `bad-root`. Status: open.

**Found by** the author of [a related fix](denied-root-in-a-stall.md).

**How it shows.** 8 of 8 reads on other nodes gave `EIO` after 15 s. With no stall they took 3.3 s. One run each.

**Cause.** Probably the same: the root's 10 s of retries run out before a rival can show that storage works.

**Not built.** The root could hold its failures back while no rival's check has ended.
