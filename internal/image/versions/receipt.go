package versions

import (
	"encoding/json"
	"os"
)

const receiptName = ".published"

// A receipt says what the last save did. A version's own mode and times cannot, since chmod, chgrp and touch move them.
// Losing it is safe: prune then waits longer, and the next shared save checks every file again.
type receipt struct {
	Version string
	// Readers are those whose rights the save checked.
	Readers Readers
	// Linked is the change time that the save gave the snapshot's name, in nanoseconds.
	Linked int64
}

// writeReceipt records that the snapshot's name has just been led to version.
func (s store) writeReceipt(version string, readers Readers) {
	current, _ := present(s.file)
	if link, err := os.Lstat(s.file); err == nil && current == version {
		text, _ := json.Marshal(receipt{version, readers, changeTime(link).UnixNano()})
		_ = s.WriteFile(receiptName, text, 0o600)
	}
}

// receiptFor returns the zero receipt unless version is the last save's.
func (s store) receiptFor(version string) receipt {
	if r := s.receipt(); r.Version == version {
		return r
	}
	return receipt{}
}

func (s store) receipt() (r receipt) {
	f, err := s.open(receiptName)
	if err != nil {
		return receipt{}
	}
	defer f.Close()
	if json.NewDecoder(f).Decode(&r) != nil {
		return receipt{}
	}
	return r
}

// movedByHand reports whether anything but a save may have last set the snapshot's name, which leads to version.
func (s store) movedByHand(version string) bool {
	link, err := os.Lstat(s.file)
	return err != nil || changeTime(link).UnixNano() != s.receiptFor(version).Linked
}
