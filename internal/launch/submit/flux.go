package submit

import (
	"context"
	"os/exec"
)

// flux keeps the mark in the configuration of the job's own instance, which no instance below or beside it inherits.
type flux struct{ fixedMarks }

const fluxKey = "treecache.frozen"

// listJobspecs is for `flux python`. The command `flux jobs` cannot print a job's configuration.
const listJobspecs = `import flux, flux.job
h = flux.Flux()
for j in flux.job.JobList(h, filters=["active"], max_entries=0).jobs():
    print(flux.job.job_kvs_lookup(h, j.id, keys=["jobspec"])["jobspec"]["attributes"]["system"].get("files", {}).get("conf.json"))`

func (flux) marked(ctx context.Context, command []string, mark string) (*exec.Cmd, error) {
	return withOptions(ctx, command, 2, "--conf="+fluxKey+"="+mark), nil
}

// cluster tells instances apart by their hosts, and those on the same hosts by their sockets.
func (flux) cluster(ctx context.Context) (string, error) {
	return ask(ctx, "sh", "-ec", "flux getattr hostlist; flux getattr local-uri")
}

func (flux) jobs(ctx context.Context) (string, error) {
	return ask(ctx, "flux", "python", "-c", listJobspecs)
}

func (flux) own(ctx context.Context) (text, name string, err error) {
	if uri := nearest("FLUX_URI"); uri != "" {
		text, err = ask(ctx, "FLUX_URI="+uri, "flux", "config", "get", "--default=", fluxKey)
	}
	return text, "", err
}
