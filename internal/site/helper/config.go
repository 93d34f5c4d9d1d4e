package helper

import (
	"errors"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/textfile"
)

// Where an installation lies on every machine.
const (
	// Program is this one.
	Program = "/usr/bin/treecache"
	// Hooks has the scripts that a scheduler runs.
	Hooks = "/usr/libexec/treecache"
	// ConfigFile is written by the administrator. A machine without it has no installation.
	ConfigFile = job.SiteConfigFile
	// SecretFile is the same on all compute nodes, and only root can read it.
	SecretFile = "/etc/treecache/secret"
)

// Config is the content of ConfigFile.
type Config struct {
	// Mounts are the directories of shared storage, each with all that is mounted below it.
	// They are clean and absolute, and none lies in another.
	Mounts []string
	// WritableOn names the hosts on which the storage view can be written. A name may hold "*".
	WritableOn []string
	// Records is the directory in which each job's user leaves its record, if any.
	Records string
	// Defaults are in the file's order. Only users' commands read their values.
	Defaults []Default
}

// A Default is the value of a flag in the commands that are not given it.
type Default struct {
	Flag, Value string
	Line        int
}

// DefaultFlags are those that can have a Default.
var DefaultFlags = strings.Fields("deadline storage-ops storage-calls readers max-fetches cache-size cache-memory clock-skew interface tmp-dir packs-dir packs-size start-timeout remote-shell")

// Serves reports whether a clean, absolute path is one of the mounts or lies below one.
func (c Config) Serves(name string) bool {
	return job.WithinAny(name, c.Mounts)
}

// Writable reports whether the storage view of host can be written. Its domain may be left out of the file.
func (c Config) Writable(host string) bool {
	return slices.ContainsFunc(c.WritableOn, func(pattern string) bool {
		matched, _ := path.Match(pattern+".*", strings.ToLower(host)+".") // hostPattern admits no bad one
		return matched
	})
}

// ReadConfig reads a file of "setting = value" lines. Its error is fs.ErrNotExist if there is none.
func ReadConfig(file string) (Config, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return Config{}, err
	}
	var c Config
	for i, line := range textfile.Lines(string(text)) {
		if err := c.readLine(line, i+1); err != nil {
			return Config{}, fmt.Errorf("%s, line %d: %w", file, i+1, err)
		}
	}
	if len(c.Mounts) == 0 {
		return Config{}, fmt.Errorf(`%s lists no shared storage: add a line such as "mount = /projects"`, file)
	}
	return c, nil
}

var (
	comment     = regexp.MustCompile(`(^|[\s\pZ])#.*`)
	hostPattern = regexp.MustCompile(`^[a-z0-9*][a-z0-9*._-]*$`)
)

// settings has, for each name in the file, the method that takes one of its values.
var settings = map[string]func(*Config, string) error{
	"mount":       (*Config).addMount,
	"writable-on": (*Config).addWritable,
	"records":     (*Config).setRecords,
}

func (c *Config) readLine(line string, number int) error {
	if line = strings.TrimSpace(comment.ReplaceAllString(line, "")); line == "" {
		return nil
	}
	name, rest, _ := strings.Cut(line, "=")
	name = strings.ReplaceAll(strings.ToLower(strings.TrimLeft(strings.TrimSpace(name), "-")), "_", "-")
	if value := unquoted(strings.TrimSpace(rest)); value != "" && slices.Contains(DefaultFlags, name) {
		c.Defaults = append(c.Defaults, Default{name, value, number})
		return nil
	}
	add := settings[name]
	if name == "mount" { // as in PATH
		rest = strings.ReplaceAll(rest, ":/", ",/")
	}
	values := strings.FieldsFunc(rest, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	if add == nil || !strings.Contains(line, "=") {
		return fmt.Errorf(`%.80q is neither "mount = DIRECTORY" nor a value for writable-on, records, %s`, line, strings.Join(DefaultFlags, ", "))
	}
	for _, value := range values {
		if err := add(c, strings.Trim(value, `"'`)); err != nil {
			return fmt.Errorf("%.80q %w", value, err)
		}
	}
	return nil
}

// quotedWhole matches a value with quotes only at its ends, or with one pair around it and the other kind inside.
var quotedWhole = regexp.MustCompile(`^(?:["']*([^"']*)["']*|"([^"]*)"|'([^']*)')$`)

// unquoted leaves the quotes that are part of a command.
func unquoted(value string) string { return quotedWhole.ReplaceAllString(value, "$1$2$3") }

// machineDirs belong to one machine, and the installation itself has mounts and sockets in some.
var machineDirs = Config{Mounts: []string{rpc.Prefix, "/dev", "/etc", "/proc", "/run", "/sys"}}

func (c *Config) addMount(dir string) error {
	dir = path.Clean(dir)
	switch {
	case !path.IsAbs(dir) || strings.ContainsFunc(dir, func(r rune) bool { return !unicode.IsPrint(r) || strings.ContainsRune(`*?[{$#;\`, r) }):
		return errors.New("is not a plain absolute path, with no space, pattern or variable")
	case dir == "/" || machineDirs.Serves(dir):
		return errors.New("is not shared storage")
	}
	for _, other := range c.Mounts {
		if job.Within(dir, other) || job.Within(other, dir) {
			return fmt.Errorf("overlaps %q: list only the upper one, which includes all that is mounted below it", other)
		}
	}
	c.Mounts = append(c.Mounts, dir)
	return nil
}

func (c *Config) setRecords(dir string) error {
	if !path.IsAbs(dir) || c.Records != "" || job.Within(path.Clean(dir), rpc.Prefix) {
		return errors.New("is not the one directory for records, by its real and absolute path")
	}
	c.Records = dir
	return nil
}

func (c *Config) addWritable(host string) error {
	if host = strings.ToLower(host); !hostPattern.MatchString(host) {
		return errors.New(`is not a host's name: list each one, or use "*" as in "login*"`)
	}
	c.WritableOn = append(c.WritableOn, host)
	return nil
}
