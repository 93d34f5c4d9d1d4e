package software

import "path/filepath"

// EnvironmentOf returns the top of the conda environment or venv that holds an absolute path, or "".
func EnvironmentOf(path string) string { return Search{}.environmentOf(path) }

func (s Search) environmentOf(path string) string {
	for top := filepath.Clean(path); top != "/"; top = filepath.Dir(top) {
		if s.isEnvironment(top) {
			return top
		}
	}
	return ""
}
