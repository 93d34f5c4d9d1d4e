# What does a hop cost?

## The problem

Go's TLS seals 16 KiB at a time. A chunk was copied three times for that, and took 38 `read` calls. The stream yardstick, which seals once at the root, needs half as much CPU for a hop.

## Options

`go test ./internal/peer/transport/mesh -run '^$' -bench Hop`, with `GOMAXPROCS=4`: CPU seconds a GB for both ends, from cold memory. Runs were in turn, on a shared machine.

| option | | why not, or why |
|---|---|---|
| TLS, with its writes batched | 1.75, 2.02, 1.54 | |
| **TLS for the handshake, then AES-GCM records of 256 KiB** | 1.18, 1.28, 1.17 | The cipher reads the arena and writes the message's buffer, with no copy. |
| records of 128 KiB; of 64 KiB | 1.38, 1.32, 1.45; 1.55, 1.62, 1.72 | |
| seal once at the root | not built | Nodes would have to keep each chunk twice, sealed and open, or fronts would have to open a whole chunk for each read. Every root would need nonces of its own. |
| seal once on each parent, and keep the last few | [built later](stream-costs.md#what-was-kept), and [removed](stream-costs.md#parcels-were-removed) | It saves the cipher only for children that are in step and not relayed to: at most a twelfth of a node's CPU. A slow child would pin memory again. |

The cipher is the standard library's. Each connection has a key for each direction, exported from its TLS session, and the nonce counts records. So no nonce covers two contents, whoever is the root.
An [earlier race](streams.md#the-cipher) on a busy machine had shown no gain for longer records.

## What is left

A cache process on a small machine, 16 in step, took 2.9 to 3.9 CPU seconds for each GB that it received and sent on. In the same job with TLS and fixed trees four nodes took 4.8 to 5.9.

| share | |
|---|---|
| 30% | socket calls, which there include the way into the tunnel |
| 22% and 16% | sealing and opening |
| 12% | Go's scheduler |
| 3% and 2% | the copy into the arena, and XXH3 |

These gained nothing that one run could show, and were not committed: `SO_RCVLOWAT` for the rest of each record, and `GOMAXPROCS=2`. Opening straight into the arena would save the 3%, but a slow sender would hold a frame.
