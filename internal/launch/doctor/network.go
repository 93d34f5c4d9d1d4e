package doctor

import (
	"os"

	"kestrel.example/treecache/internal/launch/relay"
)

func checkInterface(pattern string) Finding {
	const t = Topic("interface")
	address, err := relay.InterfaceAddress(pattern)
	switch {
	case err == nil:
		return t.OK("%q has the address %s", pattern, address)
	case os.Getenv("SLURMD_NODENAME") == "":
		return t.Warn(err, "only compute nodes need it, so run doctor on one")
	}
	return t.Fail(err, "name an interface that every compute node has")
}
