# A held launch told the user to expect 30 minutes, for a wait of 3.5

Case: `hold-estimate-multiplied`. Status: fixed.

**Found in** [the main job on 40 machines](../after-the-hold.md). [On 500](../where-the-time-goes.md) it said 26 minutes, for 6.

**Cause.** The estimate went by the input's rate so far. The software that nodes load during the hold can take nearly all of storage's operations at first.

**Fix.** The root counts what it fetches beside the input, and the estimate takes the input to get at least half of the two together. Guesses at software with no trace at most double a hold, so that is their worst case.
When ranks are released is decided as before.

**Figures.** In the test, with 46 s left, the user was told 4 minutes and later 9. It is now 71 s.
On 4 namespaces, with 6 GB of input at 200 operations a second, the first estimate was 84 s with 56 left, and with the fix 58 s with 65 left. Those are single runs. The main job was not run again.

**What is left.** Where the root's link is the limit and software comes first, the first estimate can now be too short. It is corrected once it is out by half.

**Test.** `TestSoftwareThatComesFirstDoesNotMultiplyTheWaitThatAUserIsTold`.
