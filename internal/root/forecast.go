package root

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

const (
	// steadyAfter is how long windows take to open, after which a rate stands for the rest of a hold.
	steadyAfter = 2 * time.Second
	// shortHold is not worth a notice.
	shortHold = 10 * time.Second
	// Below smallFile bytes, a file's operations take usual storage several times as long as its content.
	smallFile = 256 << 10
	// longestAdvised is the longest deadline that is suggested. A real fault would hang ranks for as long.
	longestAdvised = 5 * time.Minute

	snapshotAdvice = `A saved snapshot spares storage each file's operations: run "treecache snapshot save DIR --out FILE" once, and add --snapshot FILE`
)

// A forecast tells the user how long ranks will be held.
type forecast struct {
	root    *Root
	readers readers
	// sampled is the input's extent, for as long as the walk has not listed all of it.
	sampled extent
	// told is when the user was last told, and wait how long they were to wait from then.
	told time.Time
	wait time.Duration
	// quietUntil keeps a rate that wavers from filling the job's log.
	quietUntil time.Time
}

// update is given each of the hold's measurements. It speaks again only if it was out by half, and ever more seldom.
func (f *forecast) update(p progress, seen rate, now time.Time) {
	if seen.in < steadyAfter || seen.ops == 0 || !p.sampled() || now.Before(f.quietUntil) {
		return
	}
	input, left := f.estimate(p, seen)
	if p.dirsLeft == 0 {
		f.root.warnOfPasses(input)
	}
	if total := now.Sub(f.told) + left; left < shortHold || !f.told.IsZero() && f.wait/2 < total && total < f.wait*3/2 {
		return
	}
	f.told, f.wait, f.quietUntil = now, left, now.Add(max(seen.in, shortHold))
	notice := fmt.Sprintf("ranks will wait for about %v more while input is preloaded, since storage could not otherwise answer them all in time: the input is about %v", rounded(left), input)
	if p.dirsLeft > 0 {
		notice += ", to judge by what has been listed so far"
	}
	if input.hasSmallFiles() {
		notice += ". " + snapshotAdvice
		if deadline := f.deadlineWithNoHold(left, input.files-p.files); deadline <= longestAdvised {
			notice += fmt.Sprintf(". Or let reads wait longer, so that no preload is needed: --deadline %.0fs", deadline.Seconds())
		}
	}
	slog.Warn(notice)
}

// deadlineWithNoHold returns a deadline within which all readers could each have a small file, if so many more take left.
func (f *forecast) deadlineWithNoHold(left time.Duration, files int64) time.Duration {
	const slack = 1.25
	all := float64(f.readers.count) / float64(max(files, 1)) * (left + f.readers.patience).Seconds()
	deadline := cmp.Or(f.root.Spec.Deadline, job.DefaultDeadline).Seconds() * max(all/f.readers.patience.Seconds(), 1) * slack
	return time.Duration(min(deadline, job.MaxDeadline.Seconds())) * time.Second
}

// estimate returns the extent of the input, and how long the hold has to go. It is the inverse of readers.judge.
func (f *forecast) estimate(p progress, seen rate) (input extent, left time.Duration) {
	r, patience := f.root, f.readers.patience.Seconds()
	input = extent{p.files + p.filesLeft, p.bytes()}
	ops, _ := p.opsLeft()
	if p.dirsLeft > 0 {
		listed := input
		input.files = max(f.sampled.files, listed.files+listed.files*p.dirsLeft/max(p.dirs, 1))
		input.bytes = max(f.sampled.bytes, input.files*(p.found/p.files))
		ops += (p.dirsLeft+input.files-listed.files)*entryOps + (input.bytes-listed.bytes)/item.ChunkSize*chunkOps
	}
	// A hold also ends when the caches are full.
	share := min(1, float64(r.keepable()-p.found)/float64(max(input.bytes-p.found, 1)))
	if r.CacheItems > 0 {
		share = min(share, float64(r.keepableFiles()-p.files)/float64(max(input.files-p.files, 1)))
	}
	// Software can take nearly all of storage at first, but guesses at it at most double a hold. So the input is taken to get half or more.
	took := seen.in.Seconds() * min(1, 2*float64(seen.ops)/float64(seen.ops+r.besideInput.Load()))
	seconds := took*share*float64(ops)/float64(seen.ops) - patience
	if p.dirsLeft == 0 && seen.bytes > 0 {
		seconds = max(seconds, took*share*float64(input.bytes-p.done)/float64(seen.bytes)-patience/resends)
	}
	return input, time.Duration(min(seconds, 1e9) * float64(time.Second))
}

func rounded(d time.Duration) string {
	if d < 2*time.Minute {
		return fmt.Sprintf("%.0f s", d.Seconds())
	}
	return fmt.Sprintf("%.0f minutes", d.Minutes())
}
