package launch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel.example/treecache/internal/launch/hostlist"
)

// slurm reaches hosts through steps of the job that this process is in.
type slurm struct{}

// stepOptions make a step that takes nothing from the user's steps, survives the
// loss of a host, and looks nothing up on shared storage. A Slingshot node may have
// only three virtual networks (VNIs), and TCP needs none.
var stepOptions = []string{
	"--job-name=treecache", "--ntasks-per-node=1", "--quiet",
	"--overlap", "--mem=0", "--gres=none", "--cpu-bind=none", "--mpi=none", "--network=no_vni",
	"--no-kill", "--kill-on-bad-exit=0", "--wait=0",
	"--chdir=/", "--export=PATH=/usr/local/bin:/usr/bin:/bin",
}

// noBinding is what srun makes of --cpu-bind=none where nothing is ever bound.
const noBinding = "srun: cluster configuration lacks support for cpu binding"

// jobSettings start the names of the variables by which Slurm's commands find the
// job and its controller. Their many others set options that the user meant for
// ranks, such as where output goes.
var jobSettings = strings.Fields(`SLURM_JOB_ID SLURM_JOBID SLURM_CONF SLURM_CLUSTER_NAME SLURM_CLUSTERS
	SLURM_WORKING_CLUSTER SLURM_NODE_ALIASES SLURM_JWT SLURM_SACK`)

// rollCall is the shell command by which a host answers.
var rollCall = `host=$SLURMD_NODENAME dir=$1; ` + makeDirectory + `echo "` + message{called, "$host", ""}.String() + `"`

// slurmHosts asks the controller, since SLURM_JOB_NODELIST goes on naming nodes
// that the job has lost, and a step that asks for one of those is refused.
func slurmHosts(ctx context.Context, id string) ([]hostlist.Host, error) {
	squeue := exec.CommandContext(ctx, "squeue", "--noheader", "--jobs="+id, "--format=%i %A %N")
	squeue.Env = slurmEnviron()
	out, err := squeue.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = errors.New(strings.TrimSpace(string(exit.Stderr)))
	}
	if err != nil {
		return nil, fmt.Errorf("ask Slurm for the nodes of job %s: %w", id, err)
	}
	// The ID of a job array's last task also selects the array's other tasks.
	for line := range strings.Lines(string(out)) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[1] == id {
			return hostlist.Parse(fields[2])
		}
	}
	return nil, fmt.Errorf("job %s, which SLURM_JOB_ID names, has no nodes", id)
}

// deploy calls the roll first, because one host that does not answer makes Slurm
// abort both a broadcast and a step. Hosts that answer late get a step of their own.
func (s slurm) deploy(ctx context.Context, f *Fleet) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	call, err := s.step(ctx, f, f.hosts, "sh", "-c", rollCall, "sh", f.Dir)
	if err != nil {
		return err
	}
	callEnded := f.callRoll(call, f.hosts)
	if err := f.await(ctx, called); err != nil {
		return err
	}
	started := map[string]bool{}
	for more := true; more; {
		select {
		case <-callEnded:
			more = false
		default:
		}
		hosts := slices.DeleteFunc(f.reached(called), func(host string) bool { return started[host] })
		if len(hosts) > 0 {
			agents, err := s.step(ctx, f, hosts, append([]string{"--bcast=" + f.program(), "--send-libs=no", program}, f.agent...)...)
			if err == nil {
				err = f.startAgents(agents, hosts, nil)
			}
			if err != nil {
				return err
			}
			for _, host := range hosts {
				started[host] = true
			}
		}
		select {
		case <-callEnded:
		case <-f.stopping:
			return nil
		case <-time.After(patience):
		}
	}
	return nil
}

// step runs one task on each of hosts. Their names go in a file, as they may
// be too long for an argument.
func (slurm) step(ctx context.Context, f *Fleet, hosts []string, arguments ...string) (*exec.Cmd, error) {
	list := filepath.Join(f.home(), fmt.Sprint("hosts-", time.Now().UnixNano()))
	if err := os.WriteFile(list, []byte(strings.Join(hosts, "\n")+"\n"), 0o600); err != nil {
		return nil, err
	}
	return srun(ctx, list, len(hosts), arguments), nil
}

func (slurm) command(ctx context.Context, host string, argv []string) *exec.Cmd {
	return srun(ctx, host, 1, argv)
}

func srun(ctx context.Context, nodelist string, count int, arguments []string) *exec.Cmd {
	size := []string{"--nodelist=" + nodelist, fmt.Sprint("--nodes=", count), fmt.Sprint("--ntasks=", count)}
	c := background(ctx, slices.Concat([]string{"srun"}, stepOptions, size, arguments))
	c.Env = slurmEnviron()
	return c
}

// slurmEnviron returns the environment with none of Slurm's variables but jobSettings.
func slurmEnviron() []string {
	return slices.DeleteFunc(os.Environ(), func(setting string) bool {
		begins := func(prefix string) bool { return strings.HasPrefix(setting, prefix) }
		return slices.ContainsFunc([]string{"SLURM_", "SRUN_", "SQUEUE_"}, begins) && !slices.ContainsFunc(jobSettings, begins)
	})
}
