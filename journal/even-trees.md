# Trees in which nobody sends more than it receives

## The problem

A stripe of fan-out 8 needs an eighth of the machines, rounded up, as interior members. Because of that rounding, only 7
such stripes fit without sharing one. So an interior machine sent a seventh of the data 8 times, and with full links nobody
could get more than 87.5% of the link rate, or 83% after TCP's headers. That held for three job sizes in four, 24, 64 and 9,600 among
them. It went unseen because the capped runs used 8, 16 and 30 machines, where it happens to come out even, and the test allowed 1.2.

## Options

| option | most that a machine sends, in inputs | why not, or why |
|---|---|---|
| 15 stripes of fan-out 16 | 1.07 | That many stripes [were slower](capped-links.md#wrong-guesses-and-what-did-not-pay). |
| 8 stripes whose interiors overlap by one machine | up to 1.75 | That machine sets the pace. |
| the last few machines form a chain | 1.0 | It puts up to 6 more hops under them, and stand-ins are chosen for a plain heap. |
| **machines that are interior nowhere take turns to serve each stripe's last few** | 1.0 | The heap stays as it is, with two members changing places. |

Turns do not always come out even: 7 spare machines cannot share 8 turns. The fan-out then drops by one, and the stripes with it.
Of the sizes from 9 to 20,000, 75% get 8, 18% get 7, 6% get 6, and the rest 5 or 4. At 9,600 machines it is 7, and the depth is still 6. At 20,000,
400 machines of each stripe are 7 deep.

| | before | now |
|---|---|---|
| 24 namespaces, 400 MB in 2 files at 200 Mbit/s, a busy machine | 21.62, 21.65 s | 19.93, 19.93 s |
| the most that a node sent, in inputs | 1.15 | 1.01 |
| the same on a quiet machine, 4 GB at 1 Gbit/s with caches of 768 MiB, late children sent to keepers too | 46.31, 46.85, 46.93 s | 40.50, 40.83, 40.97 s |

On 16, where the trees were even already, nothing changed.
