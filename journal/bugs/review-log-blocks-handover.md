# A root whose mount hung never handed over, if its log was on that mount
Case: `review-log-blocks-handover`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) who reviewed the code.

**How it showed.** A rank on a healthy node got `EIO` after 25 s. It now has its file after 4 s.

**Cause.** The root logs that it is handing over before it does so, and that write waited for the mount that had hung.

**Fix and test.** Those of [the read that hung with the log](review-log-on-stalled-storage.md).
