package doctor

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// kernelTick is the most that a file's time lags the clock it was taken from.
const kernelTick = 10 * time.Millisecond

func checkClock(storage string, skew time.Duration) Finding {
	const t = Topic("clocks")
	before := time.Now()
	stamp, err := stampIn(storage)
	if err != nil {
		return t.Warn(fmt.Errorf("storage's clock was not measured: %w", err), "name a directory on shared storage that you can write in, with --storage")
	}
	if gap := leastGap(before, stamp, time.Now()); gap > skew {
		return t.Fail(fmt.Sprintf("the clocks of this machine and of %q differ by at least %v", storage, gap.Round(time.Millisecond)),
			fmt.Sprintf("ask staff to run NTP on nodes and storage servers; until then give jobs --clock-skew %v", (2*gap).Round(time.Millisecond)))
	}
	if state, err := unix.Adjtimex(new(unix.Timex)); err == nil && state == unix.TIME_ERROR {
		return t.Warn(fmt.Sprintf("this machine agrees with %q now, but its clock is not being synchronised", storage),
			"ask staff to run NTP; a job on one machine does not need it")
	}
	return t.OK("this machine is synchronised, and shows no difference from %q", storage)
}

// stampIn returns the time that dir's file system puts on a new file.
func stampIn(dir string) (time.Time, error) {
	f, err := os.CreateTemp(dir, ".treecache-doctor-")
	if err != nil {
		return time.Time{}, err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// leastGap returns the smallest difference of clocks that explains a stamp made
// between before and after.
func leastGap(before, stamp, after time.Time) time.Duration {
	tick := kernelTick
	if stamp.Nanosecond() == 0 { // as on Lustre
		tick += time.Second
	}
	return max(0, before.Sub(stamp)-tick, stamp.Sub(after))
}
