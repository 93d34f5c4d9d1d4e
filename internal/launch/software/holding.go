package software

import "path/filepath"

// EnvironmentOf returns the top of the conda environment or venv that holds an absolute path, or "".
func EnvironmentOf(path string) string {
	for top := filepath.Clean(path); top != "/"; top = filepath.Dir(top) {
		if (Search{}).isEnvironment(top) {
			return top
		}
	}
	return ""
}
