package launch

import (
	"fmt"
	"os"
	"slices"

	"kestrel.example/treecache/internal/sys/procfs"
)

// A job has its groups from the scheduler, and a centre's listener has them from its node's name service.
// A cache that lacks one would deny files that the job can read, and programs take that for missing files.

// checkGroups fails unless a listener has all of the job's groups.
func checkGroups(ofJob, ofListener []int) error {
	for _, group := range ofJob {
		if !slices.Contains(ofListener, group) {
			return fmt.Errorf("the node does not list you in the job's group %d: until it does, use other nodes, or do without the cache", group)
		}
	}
	return nil
}

func ownGroups() []int { return append(procfs.Thread(os.Getpid()).Groups(), os.Getgid()) }
