package wrap

import (
	"os"

	"kestrel.example/treecache/internal/job"
)

// LeaveCache takes all that leads to a running cache out of the environment, the working directory and words, as a submitter's shim does.
func LeaveCache(words ...[]string) error {
	prefix := os.Getenv(job.PrefixVariable)
	if prefix == "" {
		return nil
	}
	for _, command := range words {
		if err := leaveJob(prefix, command); err != nil {
			return err
		}
	}
	return nil
}
