package job

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file finds the paths in an argument or a variable, which may be a list, a URL, a setting or a pattern.

// FromWorkDir matches the start of a word that is plainly a path from the working directory. Any other relative word may be no path.
var FromWorkDir = regexp.MustCompile(`^(\.\.?/)+`)

// pathStart matches the start of a plain path, as its group, after what may come before one.
var pathStart = regexp.MustCompile(`(?:^|[\s=:,;(\[{<>|@]|file://|(?:^|\s)-[A-Za-z])["']?(/|\.\.?/)`)

// pathEnds are the characters that may come after a path.
const pathEnds = " \t\n:,;)]}<>|\"'"

// afterName matches what shows that a name has ended, though it could hold one of pathEnds: the end of the word, of a quotation or of brackets, another path or an option.
var afterName = regexp.MustCompile(`^(?:["')\]}]+(?:$|[\s:,;])|[\s:,;<>|]*$|[\s:,;<>|]+["']?(?:/|\.\.?/|file://|` + regexp.QuoteMeta(PrefixMark) + `)|\s+--?[A-Za-z])`)

// entersPrefix matches a shell's line that begins by changing to a directory under the prefix, and changesDir any such change.
var (
	entersPrefix = regexp.MustCompile(`^\s*cd\s+["']?(?:` + regexp.QuoteMeta(PrefixMark) + `|\$\{?` + PrefixVariable + `)`)
	changesDir   = regexp.MustCompile(`\b(?:cd|pushd|popd)\b`)
)

// worksUnderPrefix reports whether all of a shell's line runs in a directory under the prefix.
func worksUnderPrefix(line string) bool {
	return entersPrefix.MatchString(line) && len(changesDir.FindAllString(line, 2)) == 1
}

// Spelled returns the absolute path that a word plainly is, or "".
func Spelled(workDir, word string) string {
	switch {
	case filepath.IsAbs(word):
		return filepath.Clean(word)
	case FromWorkDir.MatchString(word):
		return filepath.Join(workDir, word)
	}
	return ""
}

// SpelledFrom is Spelled for a word that is taken for a path, whatever it looks like.
func SpelledFrom(workDir, word string) string {
	return cmp.Or(Spelled(workDir, word), filepath.Join(workDir, word))
}

type span struct{ start, end int }

// plainPaths finds the paths in word that Spelled knows. One goes on past one of pathEnds only where the name of one of dirs does.
func plainPaths(word, workDir string, dirs []string) (paths []span) {
	end := 0
	for _, match := range pathStart.FindAllStringSubmatchIndex(word, -1) {
		start := match[2]
		if start < end || strings.HasPrefix(word[match[0]:], "://") {
			continue
		}
		for end = start + 1; end < len(word); end++ {
			goesOn := func(dir string) bool {
				rest, begins := strings.CutPrefix(dir, Spelled(workDir, word[start:end+1]))
				return begins && strings.HasPrefix(word[end+1:], rest)
			}
			if strings.IndexByte(pathEnds, word[end]) >= 0 && !slices.ContainsFunc(dirs, goesOn) {
				break
			}
		}
		paths = append(paths, span{start, end})
	}
	return paths
}

// PathsIn returns what may be a path in a word: its value, each plain path, and each other entry of a list that has a slash.
// It leaves out those with the PrefixMark. Of dirs it needs only their names, which may hold what else would end a path.
func PathsIn(word, workDir string, dirs []string) []string {
	paths := []string{word[strings.Index(word, "=")+1:]}
	for _, at := range plainPaths(word, workDir, dirs) {
		paths = append(paths, word[at.start:at.end])
	}
	separators := "=:,"
	if json.Valid([]byte(word)) || json.Valid([]byte(paths[0])) {
		separators += `"`
	}
	for entry := range strings.FieldsFuncSeq(word, func(r rune) bool { return strings.ContainsRune(separators, r) }) {
		if strings.HasPrefix(entry, "~/") { // which the program may expand
			paths = append(paths, os.Getenv("HOME")+entry[1:])
		} else if strings.Index(entry, "/") > 0 || strings.HasPrefix(entry, "///") { // as in a URL with no host
			paths = append(paths, entry)
		}
	}
	slices.Sort(paths)
	return slices.DeleteFunc(slices.Compact(paths), func(path string) bool { return path == "" || strings.Contains(path, PrefixMark) })
}

// notTyped matches the variables that a shell, a scheduler or a manager of software sets. Their values are often bare names, such as the job's.
var notTyped = regexp.MustCompile(`^(_|(SLURMD?|SBATCH|SALLOC|SRUN|PBS|FLUX|PMIX?|OMPI|CONDA|VIRTUAL_ENV|LMOD|BASH_FUNC|XDG|LC|TREECACHE)_|(USER|LOGNAME|HOST|HOSTNAME|LANG|TERM|PWD|OLDPWD|LOADEDMODULES)=)`)

// UsersSettings returns those of environ by which the user may name a file, but for the SearchPaths.
func UsersSettings(environ []string) []string {
	return slices.DeleteFunc(slices.Clone(environ), func(setting string) bool {
		name, _, isSetting := strings.Cut(setting, "=")
		return !isSetting || slices.Contains(SearchPaths, name) || notTyped.MatchString(setting)
	})
}
