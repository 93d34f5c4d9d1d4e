package cmdline

import (
	"path/filepath"
	"strings"
)

// A Component is the part of an srun line between two colons. Most lines have one.
type Component struct {
	// At is the index of its first word.
	At int
	// Options gives the value of each by its long name.
	Options map[string]string
	// Doubtful says that an unknown option was taken to have a value. So the later ones may be the program's own.
	Doubtful bool
}

// Has reports whether the option with that long name is given.
func (c Component) Has(name string) bool {
	_, given := c.Options[name]
	return given
}

// Components returns those of an srun line, even one whose ranks cannot be wrapped. Another command has none.
func Components(command []string) (components []Component) {
	start := FirstProgram(command)
	if start < 0 || filepath.Base(command[start]) != "srun" {
		return nil
	}
	for at := start + 1; at < len(command); at++ {
		c := Component{At: at, Options: map[string]string{}}
		for ; at < len(command) && strings.HasPrefix(command[at], "-") && command[at] != "--"; at++ {
			next := command[min(at+1, len(command)-1)]
			o, ok := readSrunOption(command[at], next)
			if !ok {
				c.Doubtful, o.values = true, 1
			}
			if c.Options[o.name] = o.joined; o.values > 0 {
				c.Options[o.name] = next
			}
			at += o.values
		}
		for at < len(command) && command[at] != ":" {
			at++
		}
		components = append(components, c)
	}
	return components
}

// SrunOption returns the value that an srun line's first component is sure to give an option, or "".
func SrunOption(command []string, name string) string {
	if all := Components(command); len(all) > 0 && !all[0].Doubtful {
		return all[0].Options[name]
	}
	return ""
}
