// Package launch starts a job's cache on the machines of an allocation.
//
// The launcher is the process of `treecache run` or `start`. Through srun or ssh it has a shell on each host put this
// program in a private directory, and run it as an agent, which supervises that host's node. It sends the program and
// the job's description only to a few seeds. Other hosts fetch both from each other (package relay).
// The launcher and a host talk in lines, over the host's standard streams:
//
//	shell:     reachable HOST
//	launcher:  PASS                         which relays ask for; to a seed, the program follows
//	agent:     listening HOST RESERVATION   the ports that it has opened, and its networks
//	launcher:  PARCEL                       once most hosts listen: the description's key and size; to a seed, all of it
//	agent:     ready HOST                   or: failed HOST REASON
//	launcher:  ORDERS                       whenever they change; the last begin with "stop"
//	agent:     state HOST STATE             whenever it changes
//
// Package control has the orders and states. If its input ends without "stop", the agent serves until no host has ranks
// or a launcher. So no cache outlives its job, and a broken connection takes none from running ranks.
//
// [Start] is the launcher's side, and [Agent.Run] the agent's. Package wrap then rewrites
// the user's command line, so that each rank starts through `treecache exec`.
package launch
