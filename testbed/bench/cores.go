package bench

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// shareCores gives the job its cores, and starts a neighbour's job on each of the others.
func (m *machine) shareCores(ctx context.Context) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for core := 0; len(m.cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			m.cores = append(m.cores, strconv.Itoa(core))
		}
	}
	if m.Cores == 0 {
		return nil
	}
	if m.Cores > len(m.cores) {
		return fmt.Errorf("--cores is %d, and this machine has %d", m.Cores, len(m.cores))
	}
	for _, core := range m.cores[m.Cores:] {
		neighbour, _, err := startAnnounced(ctx, onCores(roleCommand("neighbour", struct{}{}), core))
		if err != nil {
			return err
		}
		m.later(neighbour.stop)
	}
	m.cores = m.cores[:m.Cores]
	return nil
}

// keepBusy is the neighbour's job.
func keepBusy(struct{}) error {
	go func() {
		for {
			runtime.Gosched()
		}
	}()
	announce("busy")
	return nil
}

// inJob returns a command line that runs argv on the job's cores.
func (m *machine) inJob(argv ...string) []string {
	if m.Cores == 0 {
		return argv
	}
	return onCores(argv, m.cores...)
}

// asRank is inJob for the wrapper of the machine's i-th rank.
func (m *machine) asRank(i int, wrapper []string) []string {
	if m.Bind {
		return onCores(wrapper, m.cores[i%len(m.cores)])
	}
	return m.inJob(wrapper...)
}

func onCores(argv []string, cores ...string) []string {
	return slices.Concat([]string{"taskset", "--cpu-list", strings.Join(cores, ",")}, argv)
}
