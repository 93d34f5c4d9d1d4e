// Package bypass notices what a node's ranks read straight from shared storage,
// around the cache. Nothing tells a user about another process's reads, so it
// samples the files that ranks have open or mapped. It finds large files and
// sustained reading of small ones, and may miss what is brief.
package bypass

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/sys/procfs"
)

const (
	// The gap between samples is a hundredth of the job's age, within these bounds.
	shortestGap, longestGap = 10 * time.Millisecond, 250 * time.Millisecond
	// idleShare is how many times as long as a sample or a scan has taken the next is put off, as it is among thousands of descriptors or processes.
	idleShare = 50
	// sampledRanks and rememberedFiles bound the cost of a sample, and its memory.
	sampledRanks, rememberedFiles = 3, 10_000
	// A tree is worth a user's attention if so many bytes or files were seen in it. Each
	// small file that a sample catches stands for many that came and went.
	leastBytes, leastFiles = 1 << 20, 5
)

// installation finds the top of the tree that a program or library was installed in.
var installation = regexp.MustCompile(`^(/.+?)/(?:bin|lib|lib64)/`)

// A Sampler watches the ranks of one node.
type Sampler struct {
	// Prefix is the node's, by which its ranks are known.
	Prefix string
	// Storage returns the mount point of each device that is shared storage.
	Storage func() map[uint64]string
	// Earlier are the trees that the node's earlier samplers have seen.
	Earlier []status.Tree
	// Found, if set, is called after each sample that has shown something new.
	Found func()

	storage map[uint64]string // as of the last scan for ranks
	hasNews bool              // since Found was last called

	mu    sync.Mutex
	files map[string]file
}

// A file is one on storage that a rank was seen to read.
type file struct {
	mountPoint string
	size       int64
	isCode     bool
}

// Run samples until ctx ends.
func (s *Sampler) Run(ctx context.Context) {
	var (
		began, nextScan = time.Now(), time.Time{}
		ranks           []int
	)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for ctx.Err() == nil {
		now, worked := time.Now(), threadTime()
		// To find the ranks and read their maps costs far more than a look at their descriptors.
		if now.After(nextScan) {
			s.storage, ranks = s.Storage(), job.Users(s.Prefix)
			// The newest are the programs themselves, and not the shells that started them.
			ranks = ranks[max(0, len(ranks)-sampledRanks):]
			for _, pid := range ranks {
				mappedFiles(pid, s.see)
			}
			nextScan = now.Add(max(min(max(now.Sub(began)/4, 5*shortestGap), 100*longestGap), idleShare*(threadTime()-worked)))
			worked = threadTime()
		}
		for _, pid := range ranks {
			openFiles(pid, s.see)
		}
		if pid := newestProcess(); job.Uses(pid, s.Prefix) { // a script may start one for each file
			openFiles(pid, s.see)
		}
		gap := max(min(max(now.Sub(began)/100, shortestGap), longestGap), idleShare*(threadTime()-worked))
		if s.hasNews && s.Found != nil {
			s.Found()
		}
		s.hasNews = false
		time.Sleep(gap)
	}
}

// threadTime returns how long this thread has run. A wait for a busy core costs the ranks nothing.
func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // never fails
	return time.Duration(t.Nano())
}

// newestProcess returns the last process ID that the kernel gave out.
func newestProcess() int {
	load, _ := os.ReadFile("/proc/loadavg")
	pid, _ := strconv.Atoi(strings.TrimSpace(string(load[bytes.LastIndexByte(load, ' ')+1:])))
	return pid
}

func (s *Sampler) see(path string, device uint64, size int64, isCode bool) {
	if filepath.Base(path) == "treecache" { // a step's own `treecache run` has the prefix too, but is no rank
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil {
		s.files = map[string]file{}
	}
	if point, ok := s.storage[device]; ok && len(s.files) < rememberedFiles {
		was := s.files[path]
		s.files[path] = file{point, max(size, was.size), isCode || was.isCode || strings.HasSuffix(path, ".pyc")}
		s.hasNews = s.hasNews || s.files[path] != was
	}
}

type observer func(path string, device uint64, size int64, isCode bool)

// openFiles shows the files that a process has open for reading only. The process
// may end at any moment, so errors mean nothing.
func openFiles(pid int, see observer) {
	for _, link := range procfs.Descriptors(pid) {
		// The link's own mode is that of the descriptor.
		if info, err := os.Lstat(link); err != nil || info.Mode().Perm()&0o600 != 0o400 {
			continue
		}
		var st unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_SIZE, &st)
		if path, _ := os.Readlink(link); err == nil && path != "" && st.Mode&unix.S_IFMT == unix.S_IFREG {
			see(path, unix.Mkdev(st.Dev_major, st.Dev_minor), int64(st.Size), false)
		}
	}
}

// mappedFiles shows the files that a process has mapped and cannot write to.
func mappedFiles(pid int, see observer) {
	for line := range strings.Lines(procfs.Read(pid, "maps")) {
		var (
			start, end, offset int64
			rights             string
			major, minor       uint32
		)
		slash := strings.IndexByte(line, '/')
		if slash < 0 {
			continue
		}
		if _, err := fmt.Sscanf(line, "%x-%x %s %x %x:%x", &start, &end, &rights, &offset, &major, &minor); err == nil && rights[1] != 'w' {
			see(strings.TrimSuffix(line[slash:], "\n"), unix.Mkdev(major, minor), offset+end-start, rights[2] == 'x')
		}
	}
}

// Trees sums up what has been seen, the largest first. Files belong to one tree if
// they share a directory two levels below their mount point, as in /home/ann/data.
func (s *Sampler) Trees() []status.Tree {
	s.mu.Lock()
	defer s.mu.Unlock()
	trees := map[string]status.Tree{}
	for path, f := range s.files {
		dir := filepath.Dir(path)
		if top := installation.FindStringSubmatch(path); f.isCode && top != nil {
			dir = top[1]
		}
		levels := strings.SplitN(strings.TrimPrefix(dir, f.mountPoint), "/", 4)
		group := filepath.Join(f.mountPoint, filepath.Join(levels[:min(3, len(levels))]...))
		t := trees[group]
		for t.Dir = cmp.Or(t.Dir, dir); !job.Within(dir, t.Dir); {
			t.Dir = filepath.Dir(t.Dir)
		}
		trees[group] = status.Tree{Dir: t.Dir, Files: t.Files + 1, Bytes: t.Bytes + f.size, HasCode: t.HasCode || f.isCode}
	}
	largest := withEarlier(slices.Collect(maps.Values(trees)), s.Earlier)
	slices.SortFunc(largest, func(a, b status.Tree) int { return cmp.Compare(b.Bytes, a.Bytes) })
	largest = slices.DeleteFunc(largest, func(t status.Tree) bool { return t.Bytes < leastBytes && t.Files < leastFiles })
	return largest[:min(len(largest), 5)]
}

// withEarlier joins what two samplers have seen. Where their trees overlap, both may have seen the same files.
func withEarlier(trees, earlier []status.Tree) []status.Tree {
	own := len(trees)
	for _, old := range earlier {
		i := slices.IndexFunc(trees[:own], func(t status.Tree) bool { return job.Within(t.Dir, old.Dir) || job.Within(old.Dir, t.Dir) })
		if i < 0 {
			trees = append(trees, old)
			continue
		}
		t := trees[i]
		trees[i] = status.Tree{Dir: min(t.Dir, old.Dir), Files: max(t.Files, old.Files), Bytes: max(t.Bytes, old.Bytes), HasCode: t.HasCode || old.HasCode}
	}
	return trees
}
