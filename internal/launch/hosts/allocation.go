// Package hosts finds the machines of a job, and makes the commands that run programs on them: srun, flux exec or ssh.
package hosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"

	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/sys/procfs"
)

// An Allocation is the machines that a job has, and the way to reach them.
type Allocation struct {
	Hosts []hostlist.Host
	// Slurm is set if its steps reach the hosts. Otherwise Shell does.
	Slurm *Slurm
	Shell Shell
	// ranks gives that of the first of Flux's brokers on each host.
	ranks map[string]int
	// IsDefault says that neither a scheduler nor the user has named any host.
	IsDefault bool
	// Addresses gives the scheduler's own address of a host, whose name may resolve nowhere else.
	Addresses map[string]string
	// Shared says that the user's other jobs may be running on these hosts.
	Shared bool
}

// Find returns the hosts in hostFile or, if that is "", those of the Slurm, Flux or
// PBS job that this process is in, or else this machine alone. Slurm's hosts
// are reached with srun, Flux's with flux, and others with shellCommand.
func Find(ctx context.Context, hostFile string, shellCommand []string) (a Allocation, err error) {
	a.Shell.Words = shellCommand
	slurmJob, pbsFile := os.Getenv("SLURM_JOB_ID"), os.Getenv("PBS_NODEFILE")
	switch {
	case hostFile != "":
		a.Hosts, err = hostlist.ReadFile(hostFile)
	case IsOneOfManyRanks():
		err = errors.New("each rank would start a cache of its own; put treecache before the launcher, as in: treecache run -- srun PROGRAM")
	case slurmJob != "":
		a, err = slurmAllocation(ctx, slurmJob)
	case ownsFluxInstance(): // it hides Slurm's variables, but not those of PBS
		a, err = fluxAllocation(ctx)
	case pbsFile != "":
		a.Hosts, err = hostlist.ReadFile(pbsFile)
	default:
		a.Hosts, a.IsDefault, err = []hostlist.Host{{Name: "localhost"}}, true, checkOneHost()
	}
	if local := slices.DeleteFunc(a.Names(), func(h string) bool { return !IsLocal(h) }); len(local) > 1 && a.Slurm == nil {
		err = fmt.Errorf("the hosts %s and %s are both this machine; for several nodes here, use `treecache local`", local[0], local[1])
	}
	return a, err
}

// IsOneOfManyRanks reports whether srun or mpiexec has started this command several
// times. The shell of `srun --pty` is no rank, though its step may have more tasks.
func IsOneOfManyRanks() bool {
	sizes := []string{"SLURM_STEP_NUM_TASKS", "OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "PALS_LOCAL_SIZE", "FLUX_JOB_SIZE"}
	if script, ok := proc.JobScript(); ok && slices.Equal(rankSettings(procfs.EnvironOf(int(script))), rankSettings(os.Environ())) {
		return false // the job has them from a rank that submitted it
	}
	return os.Getenv("SLURM_PTY_PORT") == "" && slices.ContainsFunc(sizes, func(name string) bool {
		ranks, _ := strconv.Atoi(os.Getenv(name)) // unset is none
		return ranks > 1
	})
}

// rankSettings returns those by which launchers tell a rank about its launch.
func rankSettings(environ []string) []string {
	return slices.Sorted(slices.Values(slices.DeleteFunc(environ, func(s string) bool { return !rankSetting.MatchString(s) })))
}

var rankSetting = regexp.MustCompile(`^(SLURM_STEP_|OMPI_COMM_WORLD_|PMI_(SIZE|RANK|FD|PORT)=|PMIX_NAMESPACE=|FLUX_JOB_(ID|SIZE)=|PALS_(APID|LOCAL_SIZE)=)`)

// Remote reports whether ranks may start elsewhere than as descendants of this process.
func (a Allocation) Remote() bool {
	return a.Slurm != nil || len(a.Names()) > 1 || !IsLocal(a.Hosts[0].Name)
}

// Launcher returns the scheduler's own, or "".
func (a Allocation) Launcher() string {
	switch {
	case a.Slurm != nil:
		return "srun"
	case a.Shell.IsFlux:
		return "flux"
	}
	return ""
}

// Names lists each host once.
func (a Allocation) Names() []string {
	seen := make(map[string]bool, len(a.Hosts))
	names := make([]string, 0, len(a.Hosts))
	for _, h := range a.Hosts {
		if !seen[h.Name] {
			seen[h.Name] = true
			names = append(names, h.Name)
		}
	}
	return names
}

// Address returns where other machines find a host.
func (a Allocation) Address(host string) string { return cmp.Or(a.Addresses[host], host) }

// Command returns the one that runs argv on a host.
func (a Allocation) Command(ctx context.Context, host string, argv []string) *exec.Cmd {
	switch {
	case a.Slurm == nil:
		return a.Shell.Command(ctx, a.Target(host), argv)
	case a.Slurm.Alone:
		return Background(ctx, argv)
	default:
		return a.Slurm.Step(ctx, host, []string{host}, argv)
	}
}

// Target returns what a's Shell needs to know of a host.
func (a Allocation) Target(host string) Target { return Target{host, a.ranks[host]} }
