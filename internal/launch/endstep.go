package launch

import (
	"context"
	"os"
	"os/exec"
	"strconv"

	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/site/rpc"
)

// EndJobOfStep is run by srun's prolog. It cancels the job for a reason, and keeps the step from starting until that has ended srun.
func EndJobOfStep(ctx context.Context, why error) error {
	step, err := stepOfParent()
	if err != nil {
		return err
	}
	defer step.outwaitCredential(ctx)
	restarts, _ := strconv.Atoi(os.Getenv("SLURM_RESTART_COUNT")) // it is not set in a first run
	command := append(rpc.SlurmCancel(wrap.SchedulersJob(), restarts), "treecache: "+why.Error())
	cancel := exec.CommandContext(ctx, command[0], command[1:]...)
	cancel.Env = append(os.Environ(), "PATH="+step.commands+":/usr/bin:/bin")
	return cancel.Run()
}
