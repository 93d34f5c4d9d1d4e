// Package usage measures the memory and CPU time of processes from outside.
package usage

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	interval = 250 * time.Millisecond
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

// Watch samples the processes in tops and their descendants until stop is called,
// which returns the use of each group. A process belongs to the group that groupOf
// first gives for it.
func Watch(tops []int, groupOf func(pid int) (group int, ok bool)) (stop func() map[int]Use) {
	w := watcher{tops: tops, groupOf: groupOf, groups: map[int]int{}, cpu: map[int]time.Duration{}, peaks: map[int]Use{}}
	quit, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case <-time.After(interval):
				w.sample()
			case <-quit:
				return
			}
		}
	}()
	return func() map[int]Use {
		close(quit)
		<-done
		w.sample()
		for pid, cpu := range w.cpu {
			use := w.peaks[w.groups[pid]]
			use.CPUSeconds += cpu.Seconds()
			w.peaks[w.groups[pid]] = use
		}
		return w.peaks
	}
}

type watcher struct {
	tops    []int
	groupOf func(pid int) (int, bool)
	family  family
	// groups and cpu are by process, and outlast it. peaks is by group.
	groups map[int]int
	cpu    map[int]time.Duration
	peaks  map[int]Use
}

func (w *watcher) sample() {
	now := map[int]Use{}
	for _, pid := range w.family.below(w.tops) {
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
