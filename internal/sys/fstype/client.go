package fstype

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kestrel.example/treecache/internal/sys/kernel"
)

// A Mount is a row of the kernel's table. Options are the file system's own.
type Mount struct{ Type, Source, Point, Options string }

// A Client is how a mount's driver caches. The zero value suits one that answers a
// forced stat from the server, and renews a directory's names when it does, as those
// of NFS and Lustre do.
type Client struct {
	// Forcible says that it asks its server about a name that is about to be created.
	Forcible bool
	// NameLife is how long it may remember what a name led to, whatever is done.
	NameLife time.Duration
	// GivesUp, if set, is the time after which it answers even a forced stat from its cache.
	GivesUp time.Duration
	// Flaw says why its stats validate nothing, or is "".
	Flaw string
}

const (
	// FUSENameLife is a guess, since each FUSE server chooses its own.
	FUSENameLife = 4 * time.Second
	// longestNameLife keeps the wait for names well inside a read's deadline.
	longestNameLife = 10 * time.Second
)

// ClientOf returns the client of m.
func ClientOf(m Mount) Client {
	t := Of(m.Type)
	if m.Type == "fuse" { // a server that gives no subtype may give its name as the source
		t = Of("fuse." + m.Source)
	}
	switch {
	case t.flaw != "":
		return Client{Flaw: t.flaw}
	case t.client != nil:
		return t.client(m)
	case t.FUSE && kernelForcesLookups():
		return Client{Forcible: true}
	case t.FUSE:
		return Client{NameLife: FUSENameLife}
	}
	return Client{}
}

func nfsClient(m Mount) Client {
	if !hasOption(m.Options, "softreval") {
		return Client{}
	}
	tenths, _ := strconv.Atoi(optionValue(m.Options, "timeo"))
	return Client{GivesUp: time.Duration(max(tenths, 1)) * time.Second / 10}
}

// dvsClient is that of Cray DVS, which keeps names for a set time, and on a read-only mount attributes too.
func dvsClient(m Mount) Client {
	value := optionValue(m.Options, "attrcache_timeout")
	seconds, _ := strconv.ParseFloat(value, 64)
	life := time.Duration(seconds * float64(time.Second))
	if life > longestNameLife || life > 0 && hasOption(m.Options, "ro") {
		return Client{Flaw: fmt.Sprintf("hides changes for up to %s s (attrcache_timeout)", value)}
	}
	return Client{NameLife: life}
}

// wekaClient is WEKA's, which agrees with other machines about attributes only if it keeps no names.
func wekaClient(m Mount) Client {
	if optionValue(m.Options, "dentry_max_age_positive") != "0" || cmp.Or(optionValue(m.Options, "dentry_max_age_negative"), "0") != "0" {
		return Client{Flaw: "may answer from its cache of names (unless dentry_max_age_positive and dentry_max_age_negative are 0)"}
	}
	return Client{}
}

// beegfsLives matches the settings that say for how many milliseconds BeeGFS keeps names and misses.
var beegfsLives = regexp.MustCompile(`(?m)^\s*(tune(?:DirSubentry|FileSubentry|ENOENT)CacheValidityMS)\s*=\s*(\d+)`)

// beegfsClient is BeeGFS's, which keeps the names of directories for a second unless it is set otherwise.
func beegfsClient(m Mount) Client {
	life := time.Second
	settings, _ := os.ReadFile(optionValue(m.Options, "cfgFile")) // a container may hide it
	for _, setting := range beegfsLives.FindAllStringSubmatch(string(settings), -1) {
		ms, _ := strconv.ParseInt(setting[2], 10, 32) // which is the largest if there are too many digits
		if life = max(life, time.Duration(ms)*time.Millisecond); life > longestNameLife {
			return Client{Flaw: fmt.Sprintf("hides changes for up to %v (%s)", life, setting[1])}
		}
	}
	return Client{NameLife: life}
}

func plan9Client(m Mount) Client {
	// Newer kernels show the mode as bits.
	if slices.Contains([]string{"loose", "fscache", "f", "8f", "0xf", "0x8f"}, optionValue(m.Options, "cache")) {
		return Client{Flaw: "never asks again about a file (cache=loose or fscache)"}
	}
	return Client{}
}

func gpfsClient(m Mount) Client {
	if hasOption(m.Options+","+fstabOptions(m.Point), "nomtime", "mtime=0", "mtime=no") {
		return Client{Flaw: "updates change times minutes late (nomtime, or -E no)"}
	}
	return Client{}
}

func hasOption(options string, anyOf ...string) bool {
	return slices.ContainsFunc(strings.Split(options, ","), func(option string) bool { return slices.Contains(anyOf, option) })
}

func optionValue(options, name string) string {
	_, value, _ := strings.Cut(","+options, ","+name+"=")
	value, _, _ = strings.Cut(value, ",")
	return value
}

// fstab is where GPFS keeps its options, which the kernel's table leaves out.
var fstab = "/etc/fstab"

func fstabOptions(point string) string {
	text, _ := os.ReadFile(fstab) // a machine need not have one
	for line := range strings.Lines(string(text)) {
		if f := strings.Fields(line); len(f) > 3 && f[1] == point && f[0][0] != '#' {
			return f[3]
		}
	}
	return ""
}

// kernelForcesLookups reports whether this is Linux 5.11 or later.
var kernelForcesLookups = sync.OnceValue(func() bool { return kernel.IsAtLeast(5, 11) })
