# Listings made at the launch were older than the job's instant

Case: `truth-listing-older-than-files`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** A job read a note about frame 49, and was told that frames 48 and 49 did not exist.

**Cause.** The planner read its pins before the instant, and roots served them unproved. So it was with pinned links, misses and small files.

**Fix.** The planner waits for the instant and the skew, and looks at each pin again. An unchanged one stays, and a changed link or file is left for the root to prove. A
changed directory is listed again. If that is at rest since before the instant, the new listing is exact. If not, the pin has the names of both listings, and a name that
is not of the instant gives `ESTALE` when it is used. So such a listing may show a name that came or went within about twice the skew of the instant. Planning takes twice
`--clock-skew` longer, or up to a second more with whole-second stamps, and one more operation for each pin.

**Test.** `TestNamesThatComeBetweenTheirPinAndTheInstantAreServed`, seen to fail without the fix. `TestPinThatChangesOnBothSidesOfTheInstantRulesOutNoNameOfEither` covers
a busy directory.

The launch in `TestALaterLaunchProvesOnlyWhatItsProgramUses` went from 37 operations to 44, so that test allows those 7.

**Tried and wrong.** Giving `ESTALE` for every miss in a directory that never rests was dropped on paper: Python seeks `pyvenv.cfg` and `lib` in each ancestor, and `/tmp`
or `/scratch` never rests.
