package imports

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/plan/pyc"
)

// mostStatements and mostNames bound the result of one text.
const mostStatements, mostNames = 256, 256

// statement matches an import that begins a line or follows a semicolon. Its
// groups are the dots and the module after any "from", and the names.
var statement = regexp.MustCompile(`(?m)(?:^|; *)(?:from +(\.*)([\w.]*) +)?import +(\([^)]*|[^\n;#]+)`)

// inSource returns the imports in Python source that are not indented, and so
// always run. Text in a long string can pass for one.
func inSource(text string) (found []pyc.Import) {
	for _, groups := range statement.FindAllStringSubmatch(text, mostStatements) {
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
