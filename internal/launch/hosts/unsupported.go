package hosts

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"kestrel.example/treecache/internal/launch/hostlist"
)

// otherSchedulers are those whose way of reaching hosts differs from centre to centre, by the variable that names their host file.
var otherSchedulers = map[string]string{
	"LSB_DJOB_HOSTFILE": "LSF",
	"PE_HOSTFILE":       "Grid Engine",
	"COBALT_NODEFILE":   "Cobalt",
	"OAR_NODEFILE":      "OAR",
	"LOADL_HOSTFILE":    "LoadLeveler",
	"PJM_O_NODEINF":     "Fujitsu TCS",
}

// hostFileVariable matches that of most other schedulers.
var hostFileVariable = regexp.MustCompile(`_(NODE|HOST)FILE$`)

// checkOneHost returns an error if such a scheduler has given this job other machines, where ranks would find no files under the prefix.
func checkOneHost() error {
	for _, setting := range os.Environ() {
		variable, file, _ := strings.Cut(setting, "=")
		scheduler, known := otherSchedulers[variable]
		if !known && !hostFileVariable.MatchString(variable) {
			continue
		}
		hosts := hostlist.Machines(file)
		if len(hosts) < 2 {
			continue
		}
		if _, notHere := hostlist.Identify(hosts, ""); known || notHere == nil {
			return fmt.Errorf(`this %s has %d hosts, and only this one would have the cache; add --hosts "$%s", and --remote-shell if ssh does not reach them`,
				strings.TrimSpace(scheduler+" job"), len(hosts), variable)
		}
	}
	return nil
}
