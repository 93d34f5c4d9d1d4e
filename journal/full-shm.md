# What should the ledger do when /dev/shm is full?

## The problem

A root got its grant, read a listing, could not log it, and resigned. The next did the same. In the ledger's simulation all three fetches were gone after 0.06 s, and the directory was unreadable for good.

## Options

Only the last was built.

| option | why not, or why |
|---|---|
| grant only with room in hand | A listing's size is not known until it has been read. |
| the root waits for room, and then resigns | A longer shortage still spends the fetches, and one full node stalls the job meanwhile. |
| keepers hold what could not be logged, for the next root | A second way to publish, for listings of many pages too. Nothing is fetched while the shortage lasts. |
| the log overflows into memory that the supervisor holds | It outlives the cache process, but needs a second file and a rule for joining the two. |
| **the log moves into the cache process, and back when there is room** | The job does not notice. All cases for a full node leave the election and the leader. |

While the log is away, the file says that the node has rebooted. So a process that is killed then votes only once it has been admitted again, by the rule that was already proved.
The node tries to move back at most once a second, and an idle one every 16 s.

## The price

If most cache processes are killed together while their `/dev/shm` is full, fetching stops for good, as after a reboot of most nodes. Before, such a job fetched nothing while the shortage lasted.
