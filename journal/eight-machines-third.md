# What does the third set of changes come to on separate machines?

The replay's stages, the root's changes for shards, the one read-ahead rule, fronts that can be replaced and the rival root were each timed alone.
Only one build on separate small machines can say what they come to together, and whether a busy root is now left in place through 200 GB.
Eight machines run the stack and eight the input, as the targets ask, and sixteen the 200 GB, as [before](eight-machines-again.md). Each group has one more for storage.
