package site

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/front/mount"
)

// endUnwatchedJobs cancels a job whose holder, listener and standby have all died. It is a trial: it trusts a file that the user can write.
func endUnwatchedJobs() {
	for range time.Tick(10 * time.Millisecond) {
		j, err := door.ReadJob()
		if err != nil || signalHolder(j.ID, 0) || unix.Access(records+j.ID, unix.F_OK) != nil {
			continue
		}
		watched := false
		for _, p := range door.Processes() {
			watched = watched || p.UID == j.UID && p.State != "Z" && slices.Contains(mount.StartOf(p.ID).Command, "site")
		}
		if !watched {
			j.Halt("all that watched " + door.Prefix + " has died")
			j.End("all that watched "+door.Prefix+" has died", func(door.Ending) {})
		}
	}
}
