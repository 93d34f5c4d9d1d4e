package job

import (
	"cmp"
	"os"
	"regexp"
	"strings"
)

const (
	// PrefixVariable names the environment variable that gives a rank its prefix.
	PrefixVariable = "TREECACHE_PREFIX"
	// NodeVariable gives a rank its node's number.
	NodeVariable = "TREECACHE_NODE"
	// DirVariable gives the directory that a launch has on every host.
	DirVariable = "TREECACHE_DIR"
	// GivenInVariable names the scheduler's job in which the prefix was given. A job that is submitted from there inherits both.
	GivenInVariable = "TREECACHE_GIVEN_IN"
	// PrefixMark stands for the prefix in a user's command and environment, where
	// the shell would expand PrefixVariable before it is set.
	PrefixMark = "{treecache}"
)

// Fill returns words with prefix in place of each PrefixMark.
func Fill(words []string, prefix string) []string {
	filled := make([]string, len(words))
	for i, word := range words {
		filled[i] = strings.ReplaceAll(word, PrefixMark, prefix)
	}
	return filled
}

// beginsSitePath matches SitePrefix where a path can begin in an argument or a variable.
var beginsSitePath = regexp.MustCompile(`(^|[\s=:,;'"(<|&])` + SitePrefix + `/`)

// Marked returns words with PrefixMark in place of each SitePrefix that begins a path.
func Marked(words []string) []string {
	var marked []string
	for _, word := range words {
		marked = append(marked, beginsSitePath.ReplaceAllString(word, "${1}"+PrefixMark+"/"))
	}
	return marked
}

// SiteConfigFile is on every machine of a centre that has an installation.
const SiteConfigFile = "/etc/treecache/site.conf"

// AtSite reports whether SitePrefix is an installation's here. Elsewhere it is a name like any other.
func AtSite() bool {
	_, err := os.Lstat(SiteConfigFile)
	return err == nil
}

// CutSitePrefix returns the path on storage of one that is under an installation's prefix, and reports whether it is.
func CutSitePrefix(path string) (plain string, found bool) {
	if strings.HasPrefix(path, SitePrefix+"/") && AtSite() {
		return path[len(SitePrefix):], true
	}
	return path, false
}

// ToPrefix is Fill for a rank. An installation's prefix leads to another view unless it is the rank's own, so it counts as a mark.
func ToPrefix(words []string, prefix string) []string {
	if prefix != SitePrefix && AtSite() {
		words = Marked(words)
	}
	return Fill(words, prefix)
}

// SchedulersJob returns the ID of the scheduler's job that has an environment, or "".
func SchedulersJob(environ []string) string {
	return cmp.Or(Getenv(environ, "SLURM_JOB_ID"), Getenv(environ, "PBS_JOBID"))
}

// PrefixSettings returns the settings by which this process gives a command its prefix.
func PrefixSettings(prefix string) []string {
	return []string{PrefixVariable + "=" + prefix, GivenInVariable + "=" + cmp.Or(SchedulersJob(os.Environ()), "none")}
}

// Inherited reports whether an environment has its prefix only because its job was submitted from one that had it.
func Inherited(environ []string) bool {
	then, now := Getenv(environ, GivenInVariable), SchedulersJob(environ)
	return then != "" && now != "" && then != now
}
