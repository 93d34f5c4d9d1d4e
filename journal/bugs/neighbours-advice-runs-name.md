# A command that a launch advised ran what was in a directory's name
Case: `neighbours-advice-runs-name`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** For a directory called `env$(touch ran)`, pasting the advised `snapshot save` ran `touch`.

**Cause.** Names had Go's double quotes.

**Fix.** They are quoted for a shell, in the report's advice too.

**Test.** `TestTheCommandThatALaunchAdvisesCanBePasted`, seen to fail without the fix.
