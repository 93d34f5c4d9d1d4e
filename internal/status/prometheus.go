package status

import (
	"fmt"
	"strconv"
	"strings"
)

// Prometheus returns s in Prometheus's text format. The series are the job's
// totals, so their number does not grow with its nodes.
func (s Summary) Prometheus() string {
	var out strings.Builder
	labels := fmt.Sprintf(`{job_id=%q,uid="%d"}`, s.Owner.Job, s.Owner.UID) // Prometheus sets a label "job" itself
	metric := func(name string, value float64, help string) {
		kind := "gauge"
		if strings.HasSuffix(name, "_total") {
			kind = "counter"
		}
		fmt.Fprintf(&out, "# HELP treecache_%[1]s %[2]s\n# TYPE treecache_%[1]s %[3]s\ntreecache_%[1]s%[4]s %[5]s\n",
			name, help, kind, labels, strconv.FormatFloat(value, 'f', -1, 64))
	}
	r, c, st := s.Ranks, s.Caches, s.Storage
	metric("nodes", float64(s.Nodes), "Nodes in the job.")
	metric("nodes_up", float64(s.Up), "Nodes that answered.")
	metric("elections_total", float64(s.Elections()), "Elections of a new root.")
	metric("cache_restarts_total", float64(r.Reconnects), "Times that a cache process was lost.")
	metric("peers_given_up_on_total", float64(c.Suspicions), "Times that a node gave up on a peer.")

	metric("lookups_total", float64(r.Lookups), "Names that ranks looked up, past the kernel's cache.")
	metric("misses_total", float64(r.Misses), "Lookups of names that do not exist.")
	metric("read_bytes_total", float64(r.ReadBytes), "Bytes that ranks read, past the kernel's cache.")
	metric("hits_total", float64(r.Hits), "Items that were on the node when needed.")
	metric("waits_total", float64(r.Waits), "Items that ranks had to wait for.")
	metric("wait_seconds_total", r.WaitSeconds, "Time spent waiting for items.")
	metric("errors_total", float64(r.Errors), "Errors given to ranks, other than misses.")

	metric("cache_capacity_bytes", float64(c.Capacity), "Size of the caches.")
	metric("cache_used_bytes", float64(c.Used), "Bytes in the caches.")
	metric("sent_bytes_total", float64(c.SentBytes), "Bytes sent between nodes.")
	metric("cpu_seconds_total", c.CPUSeconds, "CPU time of the cache processes.")
	metric("peak_memory_bytes", float64(c.PeakMemory), "Most memory that any cache process has used.")

	metric("storage_calls_total", float64(st.Calls), "System calls on shared storage.")
	metric("storage_bytes_total", float64(st.Bytes), "Bytes read from shared storage.")
	metric("storage_fetches_total", float64(st.Fetches), "Items fetched from shared storage.")
	metric("storage_refetches_total", float64(st.Refetches), "Fetches of items that had been fetched before.")
	metric("storage_queued", float64(st.Queued), "Items that wait for shared storage.")
	metric("prefetched_total", float64(st.Prefetched), "Items fetched before any rank waited for them.")
	metric("preload_found_bytes", float64(st.PreloadFound), "Bytes of the preload found so far.")
	metric("preload_done_bytes", float64(st.PreloadDone), "Bytes of the preload that are cached.")
	return out.String()
}
