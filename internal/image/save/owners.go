package save

import (
	"fmt"
	"os"
	"strings"
	"sync"

	"kestrel.example/treecache/internal/item"
)

// A user namespace shows every ID that it does not map as one and the same. A snapshot with that
// owner or group would deny later jobs what storage lets them read.
var hiddenUID, hiddenGID = hidden("uid"), hidden("gid")

// hidden returns a function that gives the number under which IDs of that kind are hidden, or -1 if none are.
func hidden(kind string) func() int64 {
	return sync.OnceValue(func() int64 {
		const all = "4294967295"
		id := int64(-1)
		if ranges, err := os.ReadFile("/proc/self/" + kind + "_map"); err == nil && !strings.Contains(string(ranges), all) {
			number, _ := os.ReadFile("/proc/sys/kernel/overflow" + kind) // which every kernel has
			_, _ = fmt.Sscan(string(number), &id)
		}
		return id
	})
}

func checkOwners(name string, e item.Entry) error {
	if int64(e.UID) == hiddenUID() || int64(e.GID) == hiddenGID() {
		return fmt.Errorf("this user namespace hides the owner or group of %q: run this outside any container, and any job that caches a directory in place", name)
	}
	return nil
}
