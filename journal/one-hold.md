# When may ranks start?

The hold once ended when a measured rate said that the rest of the input could come in time, and a wave ended after 15 s at most.
Testers broke that forecast in ten ways: small files first, one large file, a new root node, a remembered launch. Each gave `EIO` on healthy nodes.

## The rule

**Ranks are released by what has happened.**

- A large job waits until its input has come, or until fetched bytes fill the caches.
- No wave starts while the last waits at storage. A wave grows only if this root node started the last, and heard from it.
- A stalled hold fails after 5 minutes. A stuck wave is passed after 5.

The estimate, the measured rates, the waves' 15 s and the exemption of remembered launches are deleted.

| option | verdict |
|---|---|
| mend the forecast, by a random sample and a rate kept in the ledger | Not built. No part of an input tells what the rest costs, and each bug needed its own patch. |
| wait strictly for the end | One hung file failed the job. So the last hung items are passed after 30 s, if storage answers. |
| let no silent wave grow | 9,600 nodes could wait 10 minutes (calculated). So the root node asks whether the wave answers. |
| count sparse files by their blocks | 883 second fetches in a test. Dropped. |

## Cost

Real launches had 4 or 8 nodes on one busy machine, and ran once on a draft against a7cbcbe9.

| launch | seconds, old / new | operations, old / new |
|---|---|---|
| 32 ranks | 0.8 / 0.9 | 722 / 716 |
| 1,024 ranks, slow storage, 512 MiB | 67.3 / 59.6 | 1,699 / 1,507 |
| `import pandas`, first | 3.4 / 3.5 | 4,554 / 4,528 |
| the same, remembered | 1.5 / 1.6 | 1,749 / 1,747 |
| 400 ranks, 8,000 small files | 12.9 / 13.5 | 25,654 / 24,656 |
| the same, computing between reads | 21.0 / 28.3 | 26,021 / 24,771 |
| the same, reading a tenth | 2.3 / 13.0 | 4,355 / 24,652 |
| simulated: 12,800 ranks, 200 GB | 95.6 / 96.8 | |

**Jobs of 376 to about 1,000 ranks pay.** They now wait for all named input. In one test, 550 ranks with 400,000 directories waited 20 minutes, instead of under 10 s.
So after 10 s the user is told how to start sooner: name less, or give the `--deadline` at which the job is not large. Lines of progress repeat that.

## What is still a guess

Whether a job is large, and the size of a wave. Both take 8 readers for each rank.
A job of middle size now has [its reads timed](bugs/unheld-job-overloads-storage.md), which can only add a hold.

A site's automatic cache has no waves. Its ranks are running before it starts, and no `exec` stands before them.
