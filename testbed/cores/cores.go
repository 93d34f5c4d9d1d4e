// Package cores lends a process's cores to the programs that it starts, so that no two of them share one.
// On a starved machine treecache rightly recovers from faults that no test has dealt, and exact counts and times then fail.
package cores

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// A Pool belongs to one process. Other processes neither wait for it nor keep off its cores.
type Pool struct {
	admitted *semaphore.Weighted // so that no borrower holds some cores while it waits for more
	free     chan int
}

// NewPool returns a pool of the cores that this process may use.
// It lends them in a random order, or all runs on a shared machine would crowd onto the first few.
func NewPool() (*Pool, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	rand.Shuffle(len(cores), func(i, j int) { cores[i], cores[j] = cores[j], cores[i] })
	return poolOf(cores), nil
}

func poolOf(cores []int) *Pool {
	p := &Pool{admitted: semaphore.NewWeighted(int64(len(cores))), free: make(chan int, len(cores))}
	for _, core := range cores {
		p.free <- core
	}
	return p
}

// A Loan is a set of cores that nobody else has from the pool.
type Loan struct {
	pool  *Pool
	cores []int
}

// Borrow waits its turn for n cores, or for all if the pool has fewer.
func (p *Pool) Borrow(n int) Loan {
	l := Loan{pool: p, cores: make([]int, min(n, cap(p.free)))}
	_ = p.admitted.Acquire(context.Background(), int64(len(l.cores))) // only its context can fail it
	for i := range l.cores {
		l.cores[i] = <-p.free
	}
	return l
}

// Size returns how many cores it has.
func (l Loan) Size() int { return len(l.cores) }

// Return gives the cores back.
func (l Loan) Return() {
	for _, core := range l.cores {
		l.pool.free <- core
	}
	l.pool.admitted.Release(int64(len(l.cores)))
}

// Pin returns a command line that runs argv, and all that it starts, on the loan's cores.
func (l Loan) Pin(argv ...string) []string {
	var list []string
	for _, core := range l.cores {
		list = append(list, strconv.Itoa(core))
	}
	return slices.Concat([]string{"taskset", "--cpu-list", strings.Join(list, ",")}, argv)
}
