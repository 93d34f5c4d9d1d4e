# On busy storage the automatic cache never started
Case: `auto-starters-outbid-each-other`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** At 110 ms a call, the job was cancelled after 20 s.

**Cause.** A starter gave its claim up after 6.7 s, and so threw its plan away.

**Fix.** A starter keeps its claim, and waiting hosts postpone their 20 s, while none of its calls lasts a second, for up to 5 minutes. So a first use can wait for longer than 30 s.

**Test.** `TestAStartThatIsGettingOnIsNeitherOutbidNorCancelled`. The case was right 5 times of 5.
