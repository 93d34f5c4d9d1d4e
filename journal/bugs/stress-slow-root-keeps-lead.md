# A root that was short of CPU kept the lead

Case: `stress-slow-root-keeps-lead`. Section: 10. Status: fixed.

**How it showed.** A launch of 4 s was not done after 22, and nothing was logged.

**Cause.** It answered within every timeout, and nothing looked at its CPU.

**Fix.** [It races two other nodes](../bad-root.md). The launch takes 6 s.

**Test.** The `starved-root` scenario, seen to fail.
