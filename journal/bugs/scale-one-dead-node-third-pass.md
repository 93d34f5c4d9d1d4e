# One dead node made the third pass over a large input fail on every other node
Case: `scale-one-dead-node-third-pass`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of large jobs.

**How it showed.** With one node of eight killed before anything was read, each read of the third pass waited 20 s and gave `EIO`, though its file had a fetch left.

**Cause.** The root kept back an item's last fetch while any node was silent and the others had little room for irreplaceable items. The third pass itself takes that room.

**Fix.** It keeps it back only for the first 10 s of a silence, counted once for all items. A holder that is away for longer can now cost an item its last fetch.

**Test.** `TestADeadNodeCostsNoPassOverAnInputThatOutgrowsTheCaches`, seen to fail without the fix.
