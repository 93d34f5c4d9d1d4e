package kept

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// A remembered file must be seen unchanged at some time after a job's instant, and it does not matter by whom.
// So jobs that run at once note their checks in one table. A row has the time at which a check began, on a clock
// that never steps, and a hash of that time, the path and all attributes. No row is of use to a later job.

const (
	checksName = "checks"
	// The table takes at most 2 MiB.
	rows, rowSize, timeSize = 1 << 16, 32, 8
)

// checks is one job's use of the table.
type checks struct {
	file *os.File
	// since is when the job first used it.
	since int64
	// viewpoint differs for a job with another clock, or with other rights on storage.
	viewpoint string
}

func (s *Store) openChecks() (checks, error) {
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a kernel without it has only one clock
	groups, groupsErr := os.Getgroups()
	dir, err := s.dir()
	if err := errors.Join(err, bootErr, groupsErr); err != nil {
		return checks{}, err
	}
	file, err := dir.OpenFile(checksName, os.O_RDWR|os.O_CREATE, 0o600)
	return checks{file, sinceBoot(), fmt.Sprintln(string(boot), string(offsets), os.Getegid(), groups)}, err
}

func sinceBoot() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // that clock is always there
	return now.Nano()
}

// Check reports whether another job has seen the file at name just as e has it, since this job first asked. If not, it has
// called look, which is to ask storage itself and report the same. It must not be called before the job's instant has passed.
func (s *Store) Check(name string, e item.Entry, look func() bool) (seen bool) {
	began := sinceBoot()
	seen, settle := s.share(func() finding {
		c, err := s.checks()
		if err != nil {
			return finding{}
		}
		place := region{c.file, int64(xxh3.HashString(name) % rows * rowSize), rowSize}
		subject := e.Append([]byte(c.viewpoint + name + "\x00"))
		had, locked := s.claim(place, func() bool {
			row := make([]byte, timeSize+sumSize)
			_, _ = c.file.ReadAt(row, place.start) // one that is cut short fails its hash
			at := int64(binary.LittleEndian.Uint64(row))
			return at >= c.since && bytes.Equal(row, rowOf(subject, at))
		}, func() {})
		if !locked {
			return finding{had: had}
		}
		return finding{settle: func(unchanged bool) {
			if unchanged {
				_, _ = c.file.WriteAt(rowOf(subject, began), place.start) // or else others look for themselves
			}
			_ = place.setLock(unix.F_UNLCK)
		}}
	})
	if unchanged := seen || look(); settle != nil {
		settle(unchanged)
	}
	return seen
}

func rowOf(subject []byte, at int64) []byte {
	row := binary.LittleEndian.AppendUint64(nil, uint64(at))
	sum := xxh3.Hash128(append(row[:timeSize:timeSize], subject...)).Bytes()
	return append(row, sum[:]...)
}
