package hostlist

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/sys/textfile"
)

var (
	// A word runs to the next separator that is outside brackets.
	word    = regexp.MustCompile(`(?:\[[^\]]*\]|[^\s\p{Z},;"'])+`)
	setting = regexp.MustCompile(`(?i)\b(?:slots|max[-_]slots|cpu|count|np)\s*=\s*\d+`)
	// gridEngine is what follows the name in a line of $PE_HOSTFILE: slots, queue and processors.
	gridEngine = regexp.MustCompile(`^(\s*\S+)\s+\d+\s+[^\s@]+@\S+.*`)
	// braces is a shell's way to write a range.
	braces = regexp.MustCompile(`\{(\d+)\.\.(\d+)\}`)
	// caption is what people and programs call a column of hosts.
	caption = regexp.MustCompile(`(?i)^(?:(?:host|node|machine)[-_]?(?:name|list)?s?|names?|ip|address(?:es)?):?$`)
)

// A line is one that holds words, less its comment and MPI's settings.
type line struct {
	number int
	text   string
	words  []string
}

func splitLines(text string) (lines []line) {
	for i, text := range textfile.Lines(text) {
		text, _, _ = strings.Cut(text, "#")
		text = gridEngine.ReplaceAllString(text, "$1")
		text = braces.ReplaceAllString(text, "[$1-$2]")
		if len(lines) > 0 && lines[len(lines)-1].text == text { // PBS repeats a host for each core
			continue
		}
		if words := word.FindAllString(setting.ReplaceAllString(text, " "), -1); len(words) > 0 {
			lines = append(lines, line{i + 1, text, words})
		}
	}
	return lines
}

// Machines returns each host of a scheduler's host file once, if there is such a file. Where ReadFile refuses it, each line's first word counts.
func Machines(file string) (names []string) {
	if info, err := os.Stat(file); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	hosts, refused := ReadFile(file)
	for _, h := range hosts {
		names = append(names, h.Name)
	}
	if refused != nil {
		text, _ := os.ReadFile(file) // or else it is not this user's job
		for _, l := range splitLines(string(text)) {
			if !IsLoopback(l.words[0]) {
				names = append(names, l.words[0])
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// withoutHeading drops a line that names columns, as sinfo's first does, and any titles above it. It drops no line that may be a machine's.
func withoutHeading(lines []line, known func(name string) bool) ([]line, error) {
	for i, l := range lines {
		if len(lines) == 1 && len(l.words) > 1 || hasDigit(strings.Join(l.words, "")) {
			break
		}
		at := slices.IndexFunc(l.words, caption.MatchString)
		if at < 0 {
			continue
		}
		if known(l.words[at]) {
			break
		}
		if lone := slices.IndexFunc(lines[:i], func(above line) bool { return len(above.words) == 1 && hostName.MatchString(above.words[0]) }); lone >= 0 {
			return nil, fmt.Errorf("line %d: %q may be a host, or a title above the heading %q: start any title or heading with #, or list the hosts on one line with commas",
				lines[lone].number, lines[lone].words[0], l.words[at])
		}
		return lines[i+1:], nil
	}
	return lines, nil
}

// checkAlike refuses a line that looks like a row of a table, such as "n1 down" or
// "10.0.0.1 n1": hosts that are listed side by side are named in the same way.
func (l line) checkAlike() error {
	type style struct{ address, numbered bool }
	styleOf := func(w string) style {
		name, _, _ := splitPort(w) // every word has been read before
		return style{isAddress(name), hasDigit(name)}
	}
	for _, w := range l.words[1:] {
		if styleOf(w) != styleOf(l.words[0]) {
			return fmt.Errorf("%q may be another host, or say something about %q: give each host a line of its own, and start any remark with #", w, l.words[0])
		}
	}
	return nil
}

func hasDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }
