// Package sim runs whole jobs of up to 20,000 nodes on a virtual clock. It holds only tests.
//
// Each node is the real core.Node and ledger.Core. The network, the cache, the root's queue,
// storage and the ranks are models. A run depends on nothing but its seed:
//
//	go test ./internal/peer/sim -v            # prints each scenario's figures
//	go test ./internal/peer/sim -v -whole     # at full size; add -timeout 0, for it takes long
//	go test ./internal/peer/sim -seeds 100    # tries more random faults
//	go test ./internal/peer/sim -v -run Predict -nodes 125 -ranks 4 -mib 4000 -links 100
//	go test ./internal/peer/sim -v -run NothingGrows -whole -timeout 0   # 231, 9,625 and 20,000 nodes
package sim
