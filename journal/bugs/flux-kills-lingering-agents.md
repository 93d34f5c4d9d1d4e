# If a Flux script did not call `stop`, hosts other than its own kept a dead mount

Case: `flux-kills-lingering-agents`. Section: 11. Status: fixed.

**Found by** `TestACacheEndsWithFluxsScript`, with flux-core 0.92 under `srun`. It came with [the control tree](../one-control-tree.md), and was never released.

**Cause.** An independent tester (a model) traced it. The script's host is killed about 1.5 s after the script, and the others 5 s later.
They waited 3 s for further ranks, and then 3 s for the return of that host's agent. But only a site's listeners ever return.

**Fix.** An agent that refuses calls is only asked twice. In two runs of two, the other three hosts then left nothing, as at d0525c56.

**What is left.** The script's own host keeps a dead mount until the user's next launch there, also as at d0525c56. So that test still fails on a real Flux.
To end within 1.5 s, its agent would have to give up the wait that protects ranks which are saving their work. That was not tried, and it has the open row `flux-script-host-keeps-mount`.

**Test.** `TestHowLongHostsStayForOneThatNeverLingers`.
