package launch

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

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// An Allocation is the machines that a job has, and the way to reach them.
type Allocation struct {
	Hosts    []hostlist.Host
	executor executor
	// addresses gives the scheduler's own address of a host, whose name may resolve nowhere else.
	addresses map[string]string
	// shared says that the user's other jobs may be running on these hosts.
	shared bool
}

// An executor runs programs on hosts, by srun, flux or a remote shell.
type executor interface {
	// deploy starts an agent on each of hosts, which get the program by way of the relays of seeds.
	deploy(ctx context.Context, f *Fleet, seeds, hosts []string)
	// command runs argv on one host.
	command(ctx context.Context, host string, argv []string) *exec.Cmd
}

// Find returns the hosts in hostFile or, if that is "", those of the Slurm, Flux or
// PBS job that this process is in, or else this machine alone. Slurm's hosts
// are reached with srun, Flux's with flux, and others with shellCommand.
func Find(ctx context.Context, hostFile string, shellCommand []string) (a Allocation, err error) {
	a.executor = remoteShell(shellCommand)
	slurmJob, pbsFile := os.Getenv("SLURM_JOB_ID"), os.Getenv("PBS_NODEFILE")
	switch {
	case hostFile != "":
		a.Hosts, err = hostlist.ReadFile(hostFile)
	case isOneOfManyRanks():
		err = errors.New("each rank would start a cache of its own; put treecache before the launcher, as in: treecache run -- srun PROGRAM")
	case slurmJob != "":
		a, err = slurmAllocation(ctx, slurmJob)
	case ownsFluxInstance(): // it hides Slurm's variables, but not those of PBS
		a, err = fluxAllocation(ctx)
	case pbsFile != "":
		a.Hosts, err = hostlist.ReadFile(pbsFile)
	default:
		a.Hosts, err = []hostlist.Host{{Name: "localhost"}}, cmp.Or(checkOneHost(), checkNotInScript())
	}
	if local := slices.DeleteFunc(a.names(), func(h string) bool { return !isLocal(h) }); len(local) > 1 && !a.scheduled() {
		err = fmt.Errorf("the hosts %s and %s are both this machine; for several nodes here, use `treecache local`", local[0], local[1])
	}
	return a, err
}

// isOneOfManyRanks reports whether srun or mpiexec has started this command several
// times. The shell of `srun --pty` is no rank, though its step may have more tasks.
func isOneOfManyRanks() bool {
	sizes := []string{"SLURM_STEP_NUM_TASKS", "OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "PALS_LOCAL_SIZE", "FLUX_JOB_SIZE"}
	if script, ok := proc.JobScript(); ok && slices.Equal(rankSettings(job.EnvironOf(int(script))), rankSettings(os.Environ())) {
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
	return a.scheduled() || len(a.names()) > 1 || !isLocal(a.Hosts[0].Name)
}

func (a Allocation) scheduled() bool {
	_, is := a.executor.(slurm)
	return is
}

// launcher returns the scheduler's own, or "".
func (a Allocation) launcher() string {
	switch a.executor.(type) {
	case slurm:
		return "srun"
	case flux:
		return "flux"
	}
	return ""
}

// names lists each host once.
func (a Allocation) names() []string {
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

// address returns where other machines find a host.
func (a Allocation) address(host string) string { return cmp.Or(a.addresses[host], host) }
