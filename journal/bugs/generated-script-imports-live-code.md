# A script that the job wrote beside frozen code imported the live code

Case: `generated-script-imports-live-code`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** `python run.py`, made from a template by the batch script, imported the edited module, with exit 0.

**Cause.** A script gains the prefix only if the snapshot has it, and the launch took that for granted.

**Fix.** The launch refuses a script or program that the outline lacks. It names `submit --exclude`, with which that file is live and its neighbours are frozen.

**Test.** `TestNamedCodeIsRunOnlyByCommandsThatAreKnownToLoadItThroughTheCache`.
