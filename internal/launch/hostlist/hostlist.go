// Package hostlist reads lists of machines: host files as people type them,
// Open MPI and MPICH host files, those of PBS and Grid Engine, and Slurm's compressed lists.
package hostlist

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A Host is a machine, and the port to use on it, or 0 if the list gave none.
type Host struct {
	Name string
	Port int
}

// firstPort is the lowest port open to an ordinary user. A smaller number
// after a colon is MPICH's count of ranks.
const firstPort = 1024

// maxFileSize leaves room for a PBS node file, which has a line for each core.
const maxFileSize = 128 << 20

var (
	hostName = regexp.MustCompile(`^\w[\w-]*(?:\.\w[\w-]*)*$`)
	numeric  = regexp.MustCompile(`^[\d.]+$`)
	// span is two numbered names joined by a dash.
	span = regexp.MustCompile(`^(\D.*?)(\d+)-(\D.*?)(\d+)$`)
	// shortSpan is a numbered name, a dash and a number.
	shortSpan = regexp.MustCompile(`^(\D+)(\d+)-(\d+)$`)
)

// ReadFile parses the file at path.
func ReadFile(path string) ([]Host, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("host file: %w", err)
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxFileSize))
	if err != nil {
		return nil, fmt.Errorf("host file: %w", err)
	}
	if len(text) == maxFileSize {
		return nil, fmt.Errorf("host file %q is over %d MiB", path, maxFileSize>>20)
	}
	hosts, err := Parse(string(text))
	if err == nil {
		err = checkShortSpans(string(text), resolves)
	}
	if err != nil {
		return nil, fmt.Errorf("host file %q: %w", path, err)
	}
	own, err := os.Hostname()
	return withoutLoopback(hosts, own), err
}

// IsLoopback reports whether name means "this machine" wherever it is used.
func IsLoopback(name string) bool {
	address, _ := netip.ParseAddr(name) // or else it is a name
	return address.IsLoopback() || Same(name, "localhost")
}

// withoutLoopback calls this machine by its own name if hosts has others, which would take "localhost" for themselves.
func withoutLoopback(hosts []Host, own string) []Host {
	if !slices.ContainsFunc(hosts, func(h Host) bool { return !IsLoopback(h.Name) }) {
		return hosts
	}
	var renamed set
	for _, h := range hosts {
		if IsLoopback(h.Name) {
			h.Name = own
		}
		renamed.add(h)
	}
	return renamed.list
}

// Parse returns the hosts in text, in order of first mention. A host that is
// repeated, even by its full and its short name, counts once for each port.
func Parse(text string) ([]Host, error) { return parse(text, resolves) }

// parse asks known whether a word that looks like a heading is a machine's name.
func parse(text string, known func(name string) bool) ([]Host, error) {
	if strings.ContainsRune(text, 0) {
		return nil, errors.New("not plain text: save it as UTF-8")
	}
	lines, err := withoutHeading(splitLines(text), known)
	if err != nil {
		return nil, err
	}
	var hosts set
	for _, l := range lines {
		var err error
		for _, w := range l.words {
			err = cmp.Or(err, hosts.addWord(w))
		}
		// One line with commas is a plain list, in which any names may meet.
		if err == nil && (len(lines) > 1 || !strings.Contains(l.text, ",")) {
			err = l.checkAlike()
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", l.number, err)
		}
	}
	if len(hosts.list) == 0 {
		return nil, errors.New("no hosts are listed")
	}
	return hosts.list, nil
}

// checkShortSpans refuses a word such as "n01-04", which may be a range. But many centres name a node by
// its rack and slot. The list means such names if they cannot all be separate, rising ranges, or if the first is known.
func checkShortSpans(text string, known func(name string) bool) (err error) {
	type stretch struct{ first, last int }
	var words []string
	stretches := map[string][]stretch{}
	for _, l := range splitLines(text) {
		for _, w := range l.words {
			name, _, _ := splitPort(w) // every word has been read before
			m := shortSpan.FindStringSubmatch(name)
			if m == nil || slices.Contains(words, name) {
				continue
			}
			first, _ := strconv.Atoi(m[2]) // one that is too large is no range's
			last, _ := strconv.Atoi(m[3])
			if last <= first || slices.ContainsFunc(stretches[m[1]], func(s stretch) bool { return s.first <= last && first <= s.last }) {
				return nil
			}
			words, stretches[m[1]] = append(words, name), append(stretches[m[1]], stretch{first, last})
			err = cmp.Or(err, fmt.Errorf("line %d: %q may be a range or one name: write %s[%s-%s] for the range, or %[3]s[%[4]s]-%[5]s for the name", l.number, w, m[1], m[2], m[3]))
		}
	}
	if err != nil && known(words[0]) {
		return nil
	}
	return err
}

func resolves(name string) bool {
	_, err := net.LookupHost(name)
	return err == nil
}

// Same reports whether a and b name one machine: they are equal but for case,
// or one is the other without its domain.
func Same(a, b string) bool {
	return strings.EqualFold(a, b) || strings.EqualFold(a, short(b)) || strings.EqualFold(short(a), b)
}

// short drops the domain from a name, and leaves an IP address whole.
func short(name string) string {
	if isAddress(name) {
		return name
	}
	name, _, _ = strings.Cut(name, ".")
	return name
}

func isAddress(name string) bool {
	address, err := netip.ParseAddr(name)
	return err == nil && (address.Zone() == "" || hostName.MatchString(address.Zone())) // a zone could be any text
}

// A set holds distinct hosts in order.
type set struct {
	list    []Host
	byShort map[string][]Host
}

func (s *set) addWord(w string) error {
	pattern, port, err := splitPort(w)
	if err != nil {
		return err
	}
	if m := span.FindStringSubmatch(pattern); m != nil && m[1] == m[3] {
		return fmt.Errorf("%q may be a range or one name: write %s[%s-%s] for the range, or %[2]s[%[3]s]-%[2]s%[4]s for the name", w, m[1], m[2], m[4])
	}
	names, err := expand(pattern)
	if err != nil {
		return fmt.Errorf("%q: %w", w, err)
	}
	for _, name := range names {
		name = strings.TrimSuffix(name, ".")
		if !isAddress(name) && (!hostName.MatchString(name) || numeric.MatchString(name)) {
			return fmt.Errorf("%q is not a host name or an IP address (a comment starts with #)", name)
		}
		s.add(Host{name, port})
	}
	if len(s.list) > MaxHosts {
		return errTooMany
	}
	return nil
}

// add gives every mention of a machine the spelling of the first, so that
// callers can compare names.
func (s *set) add(h Host) {
	key := strings.ToLower(short(h.Name))
	known := s.byShort[key]
	if i := slices.IndexFunc(known, func(k Host) bool { return Same(k.Name, h.Name) }); i >= 0 {
		h.Name = known[i].Name
	}
	if slices.Contains(known, h) {
		return
	}
	if s.byShort == nil {
		s.byShort = map[string][]Host{}
	}
	s.byShort[key] = append(known, h)
	s.list = append(s.list, h)
}

func splitPort(w string) (name string, port int, err error) {
	if bare := strings.TrimSuffix(strings.TrimPrefix(w, "["), "]"); isAddress(bare) {
		return bare, 0, nil
	}
	i := strings.LastIndexByte(w, ':')
	if i < 0 {
		return w, 0, nil
	}
	n, err := strconv.ParseUint(w[i+1:], 10, 16)
	if err != nil || n == 0 {
		return "", 0, fmt.Errorf("%q: the port must be a number from %d to 65535", w, firstPort)
	}
	name = w[:i]
	if host, _, err := net.SplitHostPort(w); err == nil {
		name = host // an IPv6 address loses its brackets
	}
	if n < firstPort {
		return name, 0, nil
	}
	return name, int(n), nil
}
