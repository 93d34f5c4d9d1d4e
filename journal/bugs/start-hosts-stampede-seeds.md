# If one level of the start's tree takes over a second, the hosts below it crowd onto the seeds, transfers are cut off and begun again, and a healthy launch fails
Case: `start-hosts-stampede-seeds`. Group: `at-scale`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With 96 hosts at 130 Mbit/s, half could not fetch the program.

**Cause.** A host served any number of copies. Each was cut after 10 s and thrown away, and the asker gave up after 30 s.

**Fix.** A host sends eight copies at once and turns others away. A cut transfer resumes at its offset. A source that is busy or is sending uses up no patience.

**Tests.** `TestAHostSendsOnlyAFewCopiesAtOnce` and `TestATransferThatIsCutShortGoesOnWhereItEnded`. The case is right in 5 of 5 runs.
