# Do the gains hold together on eight machines?

The node, memories, the sweep, the root's window, read-ahead and the hold were each changed and timed alone, mostly on one machine.
One machine has no links that cost CPU, and too few cores for eight nodes of four. So only separate machines can say what the changes come to together, beside the limits and staging.
The targets are stated for eight machines. Eight run the stack and eight others the input, and each group has one more for storage.
