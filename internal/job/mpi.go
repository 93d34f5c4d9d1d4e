package job

// MPIDaemons are the programs that Open MPI starts on each host.
var MPIDaemons = []string{"orted", "prted"}
