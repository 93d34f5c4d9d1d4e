package root

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/job"
)

// If the ranks of a large job each want different files of its software, the last can wait longer than a call may.
// To preload it all would slow down ranks that load the same few files. So nodes start their ranks in waves. The root sees
// how many items one wave wants at once, and sizes the next by that. If they are in step, the second
// wave is the rest of the job, and it soon catches up from the caches. See journal/waves.md.

const (
	// Up to fewRanks always start together.
	fewRanks = 128
	// Ranks in step wait for up to inStep items at once: a file, and the directories that it is validated against.
	inStep = 4
	// opsPerFile allows for a file's directory.
	opsPerFile = 2 * entryOps
	// A wave is watched for watchFor, or until it has wanted nothing more for quietFor.
	watchFor, quietFor = 2 * time.Second, 150 * time.Millisecond
)

// StartsInWaves reports whether a job's nodes must ask when their ranks may start.
func StartsInWaves(spec *job.Spec) bool {
	isLive := func(dir string) bool { return !spec.Saved(dir) }
	return max(spec.Ranks, len(spec.Nodes)) > fewRanks && slices.ContainsFunc(spec.Software, isLive)
}

// A Wave is the nodes from First up to End.
type Wave struct{ First, End int64 }

// AwaitWave returns a wave, once it may start.
func AwaitWave(ctx context.Context, cache Cache, number uint32) (Wave, error) {
	if err := cache.Await(ctx, item.WaveOf(number), item.Demand); err != nil {
		return Wave{}, err
	}
	answer, _ := cache.Read(item.WaveOf(number))
	r := wire.NewReader(answer.Meta)
	return Wave{r.Int(), r.Int()}, r.Close()
}

// startWave makes the item that lets a wave start.
func (r *Root) startWave(ctx context.Context, key item.Key) error {
	all, guess := r.allReaders()
	nodes := int64(len(r.Spec.Nodes))
	first, size := int64(0), nodes
	if key.Index > 0 {
		last, err := AwaitWave(ctx, r.Cache, key.Index-1)
		if err != nil {
			return err
		}
		first = last.End
		if wanted := r.watchWave(last, all.patience); wanted > inStep {
			_, guess = r.allReaders() // a root that has just taken over had timed nothing before the watch
			size = (last.End - last.First) * all.filesInTime(guess) / wanted
		} else if wanted == 0 || last.First > 0 { // a first wave that is seen to load in step has no time to lose
			if next := r.firstToAnswer(last.First); next >= last.End { // the wave is frozen or lost, and has shown nothing
				first, size = next, last.End-last.First
			}
		}
	} else if !all.few(guess, 0) && !r.knowsFiles(ctx) {
		size = nodes * all.filesInTime(guess) / all.count
	}
	end := min(first+max(size, 1), nodes)
	slog.Info("a wave of nodes may start their ranks", "first", first, "end", end)
	return r.publish(key, item.Answer{Meta: wire.Writer(nil).Int(first).Int(end)})
}

// filesInTime returns how many files storage can give before the readers' patience ends.
func (rs readers) filesInTime(guess rate) int64 { return int64(rs.patience / guess.in / opsPerFile) }

// firstToAnswer passes over the nodes that are silent, from node on.
func (r *Root) firstToAnswer(node int64) int64 {
	readings := r.Peers.Readings(r.ctx)
	for ; node < int64(len(r.Spec.Nodes)); node++ {
		if _, answers := readings[int(node)]; answers {
			break
		}
	}
	return node
}

// knowsFiles reports whether a site's snapshot or an earlier launch has the software's files, each of which then costs only a stat.
func (r *Root) knowsFiles(ctx context.Context) bool {
	earlier, err := r.validate(ctx)
	return len(r.Spec.Memory.Snapshots) > 0 || err == nil && len(earlier.runs) > 0
}

// watchWave returns the most items of software that ranks have waited for at once. While they wait for many, it goes on,
// up to the limit. A call that was left waiting for a directory would ask for its file behind the whole next wave.
func (r *Root) watchWave(w Wave, limit time.Duration) (most int64) {
	isNotSoftware := func(key item.Key) bool { return !job.WithinAny(key.Path, r.Spec.Software) }
	for now, end := time.Duration(0), watchFor; now < end && r.sleep(watchEvery) == nil; now += watchEvery {
		waiting := int64(len(slices.DeleteFunc(r.Cache.Demanded(), isNotSoftware)))
		most = max(most, waiting)
		switch {
		case waiting > inStep:
			end = min(now+quietFor, limit)
		case waiting > 0 && w.First == 0: // in a later wave, a few may be left from the one before
			end = min(now+quietFor, watchFor)
		}
	}
	return most
}
