# What do the second set of gains come to on separate machines?

Reused pages, compressed items, proofs as bits, the sweep's order, and the changes to streams and shards were each timed alone, on different machines.
They share cores and links, so only one build on separate small machines can say what they come to together, beside the limits, the yardstick and staging.
Eight machines run the stack and eight the input, as the targets ask. Sixteen run the whole 200 GB, which outgrows their caches and has not been run since the root was rebuilt. Each group has one more for storage.
