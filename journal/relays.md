# What paces a stream on small machines?

## The problem

Sixteen machines of 4 cores read one input in step at 168 MB/s, where plain TCP brought each about 330. The guess was that the weakest uplink paced all, since fixed
stripes have every machine send as much as it receives. That was one cause of four.

The machines' traffic goes through tunnels on their own cores. With each sending to seven others, uplinks were 86 to 460 MB/s, downlinks 120 to 420, and the cores 55 to 65% busy.
One stream alone carried 20 to 220. The figures move by a third within minutes, so single runs below show only large effects.

| cause | how it showed |
|---|---|
| the weakest parent | In the simulation, uplinks of 120 to 480 gave 41% of their mean. On the machines, 5 GB took some nodes 30 s, and others 41 with a third of their chunks from keepers. |
| a rank behind a keeper's copy | A simulated node stood still for 2 s at a time. Its rank had joined a search for a copy, which a full link sends 2 s late, and nobody told that link. |
| the root's lead over the keepers | The root had 120 to 200 requests waiting, an idle uplink, and 55 to 59 MiB unkept throughout. It may hold an eighth of its memory, which is 62 MiB there. A chunk took 0.3 s to be kept. |
| a child that falls behind | Its parents had evicted what their own ranks had read. A simulated slow reader got 61% of its chunks from keepers, and so dialled the whole job. |

## Who should send?

Only the last was built.

| option | why not, or why |
|---|---|
| weigh the stripes | A stripe is as slow as its weakest parent, and in a large job each has a weak one. |
| a child spreads its requests over several parents, by how fast they answer | It asks long before they have the chunk, so it mostly times the root. The eldest child has no other parent, and gets a seventh of a weak uplink. |
| announce each chunk to several peers, as BitTorrent does | It reaches the mean, but costs several messages and a round trip for every chunk, also on equal links. |
| **a parent with a backlog sends its other children to one that it has served** | It knows its backlog exactly, and who has the chunk. Requests bring the children's backlogs. A node dials only its siblings, and nothing happens without a backlog. |

Share of the mean uplink in the simulation, with 3,000 chunks. Uplinks are 120 to 480 MB/s. In the second column one stream also carries only 30 to 180.

| 16 nodes | uneven uplinks | and slow streams |
|---|---|---|
| fixed trees | 43% | 41% |
| relays, by the wait that a chunk would have on a fairly shared uplink | 56 to 62% | 58 to 74% |
| the same with caches of 8 GiB, and takers remembered for thousands of chunks, not 2 s | 76% | 77% |
| searches are hurried; keepers' copies may be relayed too | 80 to 84% | 74 to 82% |
| **by the whole backlog, with the asker's own link counted twice** | 103% | 98% |
| the same on 125 nodes, where fixed trees got 40% | 92% | 87% |

Over 100% is possible, since the root needs no copy. The wait on a fair uplink was the wrong measure: a weak parent served every child whose link was empty, and so starved
the one link that brought new chunks down. Margins of 4 to 12 MiB were about level. Equal uplinks got 104%, against 98% with no relays.

On real processes, `tcbench netns --machines 16 --uneven 4 --link 400Mbit --workload input --bytes 1GB --files 1 --compute`, one run each on a busy machine. The mean uplink needs about 34 s.

| | seconds |
|---|---|
| no relays, and no node steps back | 70.2 |
| relays, and weak parents [step back](comparing-uplinks.md) | 50.9 |
| **relays, and a parent steps back only if it is also slow to receive** | 43.1, 43.4 |

A relay at first waited 0.6 s for its own copy, so that two nodes could never wait for each other. On slow links nearly every relay then failed, and 400 MB at 200 Mbit/s took 39 s against 43 with
none. It now waits for as long as it awaits the common parent, which rules out a cycle as well.

The slow-link test stays. Relays cannot help a slow root, or the children of a node that is slow to receive.

## Falling behind

A parent has children in one stripe, so it need hold only a seventh of the stream for them. It now treats a chunk as unread until all have asked: the chunk ages a quarter as fast, and is saved to disk before
it goes. The simulated slow reader then got 11% from keepers, its own copies included.

An item is now popular by one mark, which is also set while most requests turn out popular. Before, a late child could be referred for a chunk that its siblings had been served.

## The send buffer

`SO_SNDBUF` is clamped to `wmem_max`, so most kernels gave 208 KiB for the 400 that was asked. `TCP_NOTSENT_LOWAT` keeps the backlog in the process without that.

| seconds | 400 KiB | 208 KiB | **256 KiB unsent** |
|---|---|---|---|
| 16 small machines, the median node: 4 GB; 3.5 GB | 22.9; 20.8 | 22.7; 20.2 | 20.5; 18.6 |
| 16 namespaces with uneven uplinks | 43.1 | 47.6 | 43.4 |
| 8 namespaces at 400 Mbit/s, 500 MB | 11.9, 12.2 | 12.1, 12.2 | 12.3, 12.6 |

So it still costs 3% where one shaped link is shared by Reno, as it [did before](capped-links.md#2-reno-shared-the-uplink-unevenly).

## Where that leaves it

`tcbench machine --workload input --ranks 4 --compute --method floor,live`, one run each. Other work on the front and the root landed between these.

| machines, input | plain TCP, MB/s | slowest, median node | limit |
|---|---|---|---|
| 16, 5 GB, before | mean uplink 292, least downlink 226 | 41 s, not noted | 22 s |
| the same with relays and longer records. The root's uplink was the weakest, and paced all | | 29.5, 29.5 | |
| 13, 4 GB in 2 files, on busy hosts | 185, 140 | 28.7, 24.4 | 28.6 |
| 16, 4 GB in 4 files | 299, 281 | 25.4, 18.9; later 25.7, 19.3 | 14.2 |
| the same, with a stripe's head paused at 8 s | | 27.1, 19.7 | |
| 125, 4 GB in 16 files, ready after 6.8 s | 263, 133 | 49, 34 | 30 |

**So 85% of the mean uplink is met in the simulation, and missed on the machines**: the median node gets about 72%, and the slowest 54%. On 125 no node in a sample of 32 got over 8% of its chunks from keepers, or had over 203 connections.

- The machines are 70 to 78% busy, and a node takes 5.2 CPU seconds a GB beside its tunnel. Plain TCP beside a load of that size lost under a tenth, so the cores alone do not explain the rest.
- The slowest node is alone, and a different one from run to run. Plain TCP also finds one or two machines with half of the others' downlink, and different ones each time. Counting the asker's link five times gave 20.4 and 27.7 s.
- Once the root's lead was no limit, nodes had only about 20 chunks on their way, of a window of 64. A lead of 62, 128 or 192 MiB, and a window of 96, were all within the noise. So the way from the arena to the ranks may be the next limit.

## What failed, and what it costs

- On equal links a backlog is only the ranks' windows, and relays spread it over nodes that are just as full. That costs about 0.65 s once, at 100 MB/s: 512 cached chunks get 89% of a link on 125 nodes and 84% on 1,024, where they
  got 99% and 94%. With 1,024 chunks it is 94% on 125. Rules that relay less got 95 to 97% there, but 83 to 88% on uneven uplinks. Letting a busier relay refuse gained nothing.
- Counting a node's own late requests as backlog, so that one which is slow to receive sends less, cost 5 to 16 points in the simulation.
- Nothing helps if the root has the weakest uplink, unless two peers are 2.5 times as fast. A simulated job whose root was replaced by its weakest node fell to that node's rate.
