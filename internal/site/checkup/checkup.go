// Package checkup is the part of `treecache doctor` that examines a centre's installation.
// It needs no privilege, and looks at nothing under a job's prefix, which would start that job's cache.
package checkup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/doctor"
	"kestrel.example/treecache/internal/site/helper"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/mounttable"
	"kestrel.example/treecache/internal/sys/procfs"
)

// Where the packages put things.
const (
	hooks   = helper.Hooks
	samples = "/usr/share/treecache"
)

const thisJob = doctor.Topic("this job")

const restartView = "run `systemctl enable treecache-view` and `systemctl restart treecache-view`, and see `journalctl -u treecache-view`"

// Examine runs every check. It has no findings on a machine with no installation.
// CheckDefaults says whether a launch would take them.
func Examine(checkDefaults func([]helper.Default) error) []doctor.Finding {
	const t = doctor.Topic("site.conf")
	_, asked := rpc.Ask()
	if j, err := rpc.ReadJob(); err == nil && int(j.UID) == os.Getuid() && asked != nil && !errors.Is(asked, rpc.ErrNoHelper) {
		return []doctor.Finding{thisJob.Fail(asked, "staff should complete the installation on this node")}
	}
	config, err := helper.ReadConfig(helper.ConfigFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err = cmp.Or(err, checkDefaults(config.Defaults)); err != nil {
		return []doctor.Finding{t.Fail(err, "correct it, as in "+samples+"/site.conf, and give it mode 644")}
	}
	findings := []doctor.Finding{checkMounts(config), checkOwners(), checkSecret(), checkView(config)}
	if config.Records != "" {
		findings = append(findings, checkRecords(config.Records))
	}
	if _, err := exec.LookPath("scontrol"); err == nil {
		findings = append(findings, checkSlurm()...)
	}
	if asked == nil || os.Getenv("SLURM_JOB_ID") != "" {
		findings = append(findings, checkJob(asked))
	}
	return findings
}

func checkMounts(config helper.Config) doctor.Finding {
	const t = doctor.Topic("shared storage")
	for _, dir := range config.Mounts {
		if target, err := filepath.EvalSymlinks(dir); err != nil {
			return t.Warn(err, "mount it here, or take it out of "+helper.ConfigFile)
		} else if target != dir {
			return t.Fail(fmt.Sprintf("%q leads through a symlink", dir), fmt.Sprintf("list %q in %s instead", target, helper.ConfigFile))
		}
	}
	return t.OK("%s", strings.Join(config.Mounts, " "))
}

func checkRecords(dir string) doctor.Finding {
	const t = doctor.Topic("records")
	if err := unix.Access(dir+"/", unix.W_OK|unix.X_OK); err != nil {
		return t.Fail(fmt.Sprintf("jobs cannot leave theirs in %q: %v", dir, err), "make that directory, with mode 3773")
	}
	return t.OK("jobs leave theirs in %q", dir)
}

// checkOwners looks for a way in which a user could have root run their program.
func checkOwners() doctor.Finding {
	const t = doctor.Topic("root's files")
	files, _ := filepath.Glob(hooks + "/*") // the pattern is valid
	for _, file := range append(files, hooks, helper.Program, helper.ConfigFile) {
		name, err := filepath.EvalSymlinks(file)
		if err != nil {
			return t.Fail(err, "install the .deb or .rpm on this machine")
		}
		for ; name != "/"; name = filepath.Dir(name) {
			var s unix.Stat_t
			if err := unix.Stat(name, &s); err != nil || s.Uid != 0 || s.Mode&0o022 != 0 {
				return t.Fail(fmt.Sprintf("others than root can change %q", name), "give it to root by chown, and run chmod go-w on it")
			}
		}
	}
	return t.OK("only root can change the program, its hooks and its configuration")
}

func checkSecret() doctor.Finding {
	const t = doctor.Topic("secret")
	const remedy = "run " + hooks + "/make-secret on one machine, and copy the file to every compute node with its mode"
	switch _, err := helper.ReadSecret(helper.SecretFile); {
	case errors.Is(err, fs.ErrNotExist):
		return t.Warn(helper.SecretFile+" is missing, so this machine cannot serve jobs", remedy+"; a login node needs none")
	case err != nil && !errors.Is(err, fs.ErrPermission):
		return t.Fail(err, "remove it, "+remedy)
	}
	return t.OK("only root can read it")
}

func checkView(config helper.Config) doctor.Finding {
	const t = doctor.Topic("storage view")
	host, _ := os.Hostname()                                         // then it is not named
	mounts, _ := mounttable.Read(mountinfo.PrefixFilter(rpc.Prefix)) // then none is found
	for _, dir := range config.Mounts {
		_, err := os.Stat(dir)
		if err == nil && !slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
			return helper.HoldsPrefix(m) || m.Mountpoint != rpc.Prefix && job.Within(rpc.Prefix+dir, m.Mountpoint)
		}) {
			return t.Fail(fmt.Sprintf("%q is not mounted under %s", dir, rpc.Prefix), restartView)
		}
	}
	writable := slices.IndexFunc(mounts, helper.WritableInView)
	switch {
	case viewIsStopped():
		return t.Fail("its service is not running, so later mounts will be writable there", restartView)
	case !config.Writable(host) && writable >= 0:
		return t.Fail(fmt.Sprintf("%q is writable", mounts[writable].Mountpoint), restartView)
	case config.Writable(host) && writable < 0 && !slices.ContainsFunc(mounts, helper.HoldsPrefix):
		return t.Warn("it is read-only, though writable-on names this host", restartView)
	case writable >= 0:
		return t.OK("outside jobs, %s is storage, and can be written", rpc.Prefix)
	}
	return t.OK("outside jobs, %s is storage, read-only", rpc.Prefix)
}

// viewIsStopped is false if /proc hides root's processes.
func viewIsStopped() bool {
	_, hidden := os.ReadFile("/proc/1/cmdline")
	j, _ := rpc.ReadJob() // most machines have none
	return hidden == nil && !j.OwnPIDs && !slices.ContainsFunc(procfs.Others(), func(pid int) bool {
		return strings.HasSuffix(procfs.Read(pid, "cmdline"), "\x00site\x00view\x00")
	})
}

func checkSlurm() (findings []doctor.Finding) {
	const t = doctor.Topic("slurm.conf")
	const remedy = "add the lines of " + samples + "/slurm.conf, and restart slurmctld and each slurmd"
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	shown, err := exec.CommandContext(ctx, "scontrol", "show", "config").Output()
	if err != nil {
		return append(findings, t.Warn(fmt.Errorf("scontrol show config: %w", err), "try again when slurmctld answers"))
	}
	has := func(setting, value string) bool {
		return regexp.MustCompile(`(?m)^` + setting + `(\[\d+\])? *=.*` + value).Match(shown)
	}
	if !has("PrologFlags", "Contain") {
		findings = append(findings, t.Fail("PrologFlags lacks Contain", remedy))
	}
	for _, setting := range []string{"Prolog", "Epilog", "SrunProlog", "SrunEpilog"} {
		if hook := hooks + "/" + strings.ToLower(setting); !has(setting, hook) {
			findings = append(findings, t.Warn(setting+" is not "+hook, "see that the centre's own "+setting+" calls it, or "+remedy))
		}
	}
	if !has("PrologFlags", "DeferBatch") {
		findings = append(findings, t.Warn("PrologFlags lacks DeferBatch, so a job that uses "+rpc.Prefix+" at once is cancelled if the prolog is slow on half of its nodes", remedy))
	}
	if has("PreemptMode", "SUSPEND") {
		findings = append(findings, t.Warn(rpc.Prefix+" is storage in each job that can be preempted by suspension", "give each partition that needs the cache another PreemptMode, such as OFF"))
	}
	if findings == nil {
		return append(findings, t.OK("Slurm calls all four hooks"))
	}
	return findings
}

// checkJob takes the result of asking the job's site helper.
func checkJob(asked error) doctor.Finding {
	if asked != nil {
		return thisJob.Warn(rpc.Prefix+" is storage here, and not a cache", "submit it with --exclusive; if it has whole nodes already, staff should see that the prolog runs")
	}
	return thisJob.OK("%s is its cache", rpc.Prefix)
}
