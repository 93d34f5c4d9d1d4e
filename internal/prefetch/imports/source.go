package imports

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/prefetch/pyc"
)

// mostStatements and mostNames bound the result of one text.
const mostStatements, mostNames = 256, 256

// statement matches an import at the start of a text. Its groups are the dots and the module after any "from", and the names.
var statement = regexp.MustCompile(`^(?:from +(\.*)([\w.]*) +)?import +(\([^)]*|[^\n;#]+)`)

// statements returns the groups of the first imports that begin a line or follow a semicolon.
// It looks for their word, since to search all of a text with the expression takes a hundred times as long.
func statements(text string) (all [][]string) {
	for at := 0; len(all) < mostStatements; {
		before, _, found := strings.Cut(text[at:], "import ")
		if !found {
			break
		}
		start := at + strings.LastIndexAny(before, "\n;") + 1
		rest := text[start:]
		if start > 0 && text[start-1] == ';' {
			rest = strings.TrimLeft(rest, " ")
		}
		beginsHere := start > at || at == 0
		if groups := statement.FindStringSubmatch(rest); groups != nil && beginsHere {
			all, at = append(all, groups), len(text)-len(rest)+len(groups[0])
		} else {
			at += len(before) + len("import ")
		}
	}
	return all
}

// inSource returns the imports in Python source that are not indented, and so
// always run. Text in a long string can pass for one.
func inSource(text string) (found []pyc.Import) {
	for _, groups := range statements(text) {
		dots, from, names := groups[1], groups[2], importedNames(groups[3])
		if dots+from != "" {
			found = append(found, pyc.Import{Level: len(dots), Module: from, From: names})
			continue
		}
		for _, name := range names {
			found = append(found, pyc.Import{Module: name})
		}
	}
	return found
}

// importedNames takes the names out of a list such as "(a as b, c.d".
func importedNames(list string) (names []string) {
	for part := range strings.SplitSeq(strings.TrimPrefix(list, "("), ",") {
		if words := strings.Fields(part); len(words) > 0 && len(names) < mostNames {
			names = append(names, strings.Clone(words[0]))
		}
	}
	return names
}

// OfCommand returns the modules that a command will import, if it runs Python
// with -c or -m. A script is read where ranks read it, in the snapshot.
func OfCommand(command []string) (modules []string) {
	python := slices.IndexFunc(command, func(arg string) bool { return strings.HasPrefix(path.Base(arg), "python") })
	if python < 0 {
		return nil
	}
	for args := command[python+1:]; len(args) > 1 && strings.HasPrefix(args[0], "-"); args = args[1:] {
		switch args[0] {
		case "-m":
			return []string{args[1] + ".__main__"}
		case "-c":
			for _, s := range inSource(args[1]) {
				modules = append(modules, s.Module)
				for _, name := range s.From {
					modules = append(modules, s.Module+"."+name)
				}
			}
			return modules
		}
	}
	return nil
}
