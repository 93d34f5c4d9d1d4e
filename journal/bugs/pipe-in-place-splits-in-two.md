# A named pipe in place was two pipes if `/proc` hid one end

Case: `pipe-in-place-splits-in-two`. Status: fixed.

**Found by** an independent tester (a model). It came with c456eb31, and was never released.

**How it showed.** A program of mode 711 wrote to the pipe with no error. The reader never left its `open`, and the job exited 0.

**Cause.** A call that was not seen to be an open got the mount's own pipe, while the visible end [was led to storage's](pipe-in-place-kills-ranks.md).

**Fix.** Where visible ranks are led to storage's pipe, a call that is hidden or not decoded is refused with `EIO`, which fails the job.
To give it the symlink was not built: its `lstat` would show a link, and by the prefix it would write to the real pipe. To undo c456eb31 would fail every pair of visible ranks again.

**Cost.** Such a caller's `stat` of that pipe fails too, since nothing tells it from an open. Two hidden ends no longer meet.

**What is left.** Under the prefix alone, and at a site installation, a hidden open still gets the mount's own pipe.

**Test.** `TestANamedPipeInPlaceIsNeverASecondOne`.
