# Does the whole launch hold on 125 machines?

Nothing built since [the last large runs](proof.md) has run on more than 16 machines, and the full stack has never run on 125.
One machine has neither the memory for 125 stacks nor the processes for 9,600 nodes, and the simulation has no CPU costs or uneven hosts.

So 125 machines, and one for storage, are asked twice. The first time, with one run of each row, is to find what breaks while it can still be mended.
The second time measures the frozen commit.

Between the two, two fixes need a smaller check, since one machine showed neither fault as the machines did.
Do three machines with 160 nodes each still kill starved processes? And do sixteen still have calls of over 10 s with 200 GB?

Beside the second run, seven groups of eight machines repeat the manual's other figures on that commit, and time it in turn with the rivals and with older builds. Two more read storage directly.
