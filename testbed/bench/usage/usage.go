// Package usage measures the memory and CPU time of processes from outside, and a machine's work over time.
package usage

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Interval is the time between samples.
	Interval = 250 * time.Millisecond
	// tick is the unit of CPU time in /proc.
	tick = 10 * time.Millisecond
)

// A Use is what a group of processes took.
type Use struct {
	// Anonymous and FileBacked are peaks of the group's resident memory. FileBacked
	// counts the program's code and mapped cache pages, which the kernel can share or drop.
	Anonymous  int64   `json:"peak_anonymous_bytes"`
	FileBacked int64   `json:"peak_file_backed_bytes"`
	CPUSeconds float64 `json:"cpu_seconds"`
}

// Max returns the greater of each figure.
func (u Use) Max(v Use) Use {
	return Use{max(u.Anonymous, v.Anonymous), max(u.FileBacked, v.FileBacked), max(u.CPUSeconds, v.CPUSeconds)}
}

// A Watcher samples a machine, and some processes on it.
type Watcher struct {
	start      time.Time
	device     string
	tops       []int
	groupOf    func(pid int) (int, bool)
	quit, done chan struct{}

	family family
	// scanned is a copy of family, for other goroutines than the sampler.
	scanned atomic.Value
	// groups and cpu are by process, and outlast it. peaks is by group.
	groups map[int]int
	cpu    map[int]time.Duration
	peaks  map[int]Use
	// ranksCPU is like cpu, for ranks and their descendants.
	ranksCPU map[int]time.Duration
	// before is the machine's counts when the watch began.
	before   Sample
	timeline Timeline

	mu sync.Mutex // guards ranks
	// ranks has what each rank has read, by its process.
	ranks map[int]int64
}

// Watch samples a network device, and the processes in tops and their descendants. A
// process belongs to the group that groupOf first gives for it. Times count from start.
func Watch(start time.Time, device string, tops []int, groupOf func(pid int) (group int, ok bool)) *Watcher {
	w := &Watcher{
		start: start, device: device, tops: tops, groupOf: groupOf, quit: make(chan struct{}), done: make(chan struct{}), before: sinceBoot(device),
		groups: map[int]int{}, cpu: map[int]time.Duration{}, peaks: map[int]Use{}, ranks: map[int]int64{},
		ranksCPU: map[int]time.Duration{},
	}
	go func() {
		defer close(w.done)
		for {
			// Samples come just before each multiple of Interval, so that machines' line up.
			select {
			case <-time.After(Interval - (time.Since(start)+Interval/5)%Interval):
				w.sample()
			case <-w.quit:
				return
			}
		}
	}()
	return w
}

// AddRank has the timeline count what a process reads.
func (w *Watcher) AddRank(pid int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ranks[pid] = 0
}

// Family is like the function, but reads only the processes that are new since the last sample. To read
// them all takes seconds on a machine whose ranks fill its cores.
func (w *Watcher) Family(top int) []int {
	f, _ := w.scanned.Load().(family)
	f.scan()
	return f.below(top)
}

// Stop ends the watch, and returns the use of each group and the machine's timeline.
func (w *Watcher) Stop() (map[int]Use, Timeline) {
	close(w.quit)
	<-w.done
	w.sample()
	for pid, cpu := range w.cpu {
		use := w.peaks[w.groups[pid]]
		use.CPUSeconds += cpu.Seconds()
		w.peaks[w.groups[pid]] = use
	}
	return w.peaks, w.timeline
}

func (w *Watcher) sample() {
	s := sinceBoot(w.device).Plus(w.before, -1)
	s.At = time.Since(w.start)
	w.family.scan()
	w.scanned.Store(w.family)
	w.sampleGroups()
	for _, cpu := range w.cpu {
		s.Watched += cpu
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for pid, read := range w.ranks {
		family := w.family.below(pid)
		w.ranks[pid] = max(read, bytesRead(family))
		s.Read += w.ranks[pid]
		for _, member := range family {
			if now, ok := stat(member); ok {
				w.ranksCPU[member] = now.cpu
			}
		}
	}
	for _, cpu := range w.ranksCPU {
		s.Ranks += cpu
	}
	w.timeline = append(w.timeline, s)
}

func (w *Watcher) sampleGroups() {
	now := map[int]Use{}
	for _, pid := range w.family.below(w.tops...) {
		group, ok := w.groups[pid]
		if !ok {
			if group, ok = w.groupOf(pid); !ok {
				continue
			}
			w.groups[pid] = group
		}
		var size, resident, shared int64
		if _, err := fmt.Sscan(read(pid, "statm"), &size, &resident, &shared); err != nil {
			continue
		}
		use, page := now[group], int64(os.Getpagesize())
		use.Anonymous += (resident - shared) * page
		use.FileBacked += shared * page
		now[group] = use
		if s, ok := stat(pid); ok {
			w.cpu[pid] = s.cpu
		}
	}
	for group, use := range now {
		w.peaks[group] = w.peaks[group].Max(use)
	}
}

// Arguments returns a process's command line.
func Arguments(pid int) []string { return strings.Split(read(pid, "cmdline"), "\x00") }

// Parent returns a process's parent, or 0 if the process is gone.
func Parent(pid int) int {
	s, _ := stat(pid)
	return s.parent
}

// read returns a process's file in /proc, or "" if the process is gone.
func read(pid int, name string) string {
	text, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/" + name)
	return string(text)
}

type state struct {
	parent int
	cpu    time.Duration
}

func stat(pid int) (s state, ok bool) {
	text := read(pid, "stat")
	fields := strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
	if len(fields) < 13 {
		return s, false
	}
	number := func(i int) int { n, _ := strconv.Atoi(fields[i]); return n }
	return state{parent: number(1), cpu: time.Duration(number(11)+number(12)) * tick}, true
}
