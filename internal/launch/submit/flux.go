package submit

import (
	"cmp"
	"context"
	"errors"
	"os/exec"
	"regexp"
	"strings"
)

// flux keeps the mark in the configuration of the job's own instance, which no instance below or beside it inherits.
type flux struct{}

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

// namesOf needs no ID, since a job never leaves its instance, and never loses its mark.
func (f flux) namesOf(ctx context.Context, record, _ string) ([]string, error) {
	jobs, err := f.jobs(ctx)
	if err != nil || !strings.Contains(jobs, record) {
		return nil, cmp.Or(err, errors.New("the job is not listed"))
	}
	return []string{record + ".queued"}, nil
}

func (flux) fateOf(context.Context, string, string) fate { return ended }

func (flux) own(ctx context.Context) (j listed, err error) {
	if j.id = nearest("FLUX_URI"); j.id != "" {
		j.text, err = ask(ctx, "FLUX_URI="+j.id, "flux", "config", "get", "--default=", fluxKey)
	}
	return j, err
}

var fluxOutput = regexp.MustCompile(`^flux-[fƒ][1-9A-HJ-NP-Za-km-z]+\.out$`)

func (flux) outputs(context.Context) (*regexp.Regexp, []string) { return fluxOutput, nil }
