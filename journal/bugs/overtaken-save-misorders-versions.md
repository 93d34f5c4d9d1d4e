# A save that another overtook could leave the newest version under an older name, so `prune` kept a replaced one
Case: `overtaken-save-misorders-versions`. Group: `later`. Status: fixed.

**Found by** one failure of `TestOfSavesThatEndTogetherTheLatestStays`, on a busy machine.

**Cause.** A save chose its name before it took its turn.

**Fix.** It chooses again if the present version's name is later.

**Test.** `TestASaveThatWasOvertakenAfterItChoseItsNameChoosesAgain` fails without the fix. The test that showed it has since passed 100 of 100 runs.
