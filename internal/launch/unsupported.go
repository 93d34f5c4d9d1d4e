package launch

import (
	"fmt"
	"os"

	"kestrel.example/treecache/internal/launch/hostlist"
)

// otherSchedulers are those whose way of reaching hosts differs from centre to centre, each with the variable that names its host file.
var otherSchedulers = []struct{ name, hostFile string }{
	{"LSF", "LSB_DJOB_HOSTFILE"},
	{"Grid Engine", "PE_HOSTFILE"},
	{"Cobalt", "COBALT_NODEFILE"},
	{"OAR", "OAR_NODEFILE"},
	{"LoadLeveler", "LOADL_HOSTFILE"},
	{"Fujitsu TCS", "PJM_O_NODEINF"},
}

// checkOneHost returns an error if such a scheduler has given this job other machines, where ranks would find no files under the prefix.
func checkOneHost() error {
	for _, s := range otherSchedulers {
		if hosts, _ := hostlist.ReadFile(os.Getenv(s.hostFile)); len(hosts) > 1 { // with no file, this is no such job
			return fmt.Errorf(`this %s job has %d hosts, and only this one would have the cache; add --hosts "$%s", and --remote-shell if ssh does not reach them`,
				s.name, len(hosts), s.hostFile)
		}
	}
	return nil
}
