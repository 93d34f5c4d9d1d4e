# Giving /treecache back in one decision

[handover.patch](handover.patch) is an unfinished fix for the bugs in which a job sees two views. It applies to ff18864d, and is almost untested.
Agents no longer leave by their own timers. The listeners hold new callers, look for users, and then all give the prefix back or all resume.
It needs 6f566d52 and 865f9bd1, which were reverted because they are unsafe without it.
