package usage

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"
)

// A Sample is what a machine has done since the watch began.
type Sample struct {
	At time.Duration `json:"at_ns"`
	// Busy and Idle are the time of all cores, and Watched that of the watched processes.
	Busy    time.Duration `json:"busy_ns"`
	Idle    time.Duration `json:"idle_ns"`
	Watched time.Duration `json:"watched_ns"`
	// Ranks is the part of Busy that ranks took.
	Ranks time.Duration `json:"ranks_ns"`
	// Disk and Stolen are the parts of Idle in which a core waited for a disk, or for the host of a virtual machine.
	Disk   time.Duration `json:"disk_ns"`
	Stolen time.Duration `json:"stolen_ns"`
	// Sent and Received are the bytes of its network device.
	Sent     int64 `json:"sent_bytes"`
	Received int64 `json:"received_bytes"`
	// Read is the bytes that ranks have read, other than through a mapping.
	Read int64 `json:"read_bytes"`
}

// Plus returns s with each figure of t added so many times. With -1, that is what was done between the two.
func (s Sample) Plus(t Sample, times int64) Sample {
	d := time.Duration(times)
	return Sample{
		At: s.At + d*t.At, Busy: s.Busy + d*t.Busy, Idle: s.Idle + d*t.Idle, Watched: s.Watched + d*t.Watched,
		Ranks: s.Ranks + d*t.Ranks, Disk: s.Disk + d*t.Disk, Stolen: s.Stolen + d*t.Stolen,
		Sent: s.Sent + times*t.Sent, Received: s.Received + times*t.Received, Read: s.Read + times*t.Read,
	}
}

// BusyShare returns how much of the cores' time was used since an earlier sample, from 0 to 1.
func (s Sample) BusyShare(earlier Sample) float64 {
	busy := s.Busy - earlier.Busy
	return float64(busy) / float64(max(1, busy+s.Idle-earlier.Idle))
}

// A Timeline is a machine's samples, in order.
type Timeline []Sample

// Until returns the last sample up to a time.
func (t Timeline) Until(at time.Duration) (last Sample) {
	for _, s := range t {
		if s.At <= at {
			last = s
		}
	}
	return last
}

// DeviceTo returns the name of the network device that leads to a host.
func DeviceTo(host string) (string, error) {
	conn, err := net.Dial("udp", net.JoinHostPort(host, "9")) // nothing is sent
	if err != nil {
		return "", err
	}
	defer conn.Close()
	own := conn.LocalAddr().(*net.UDPAddr).IP
	devices, err := net.Interfaces()
	if err != nil {
		return "", err
	}
	for _, device := range devices {
		addresses, _ := device.Addrs() // then it is not this one
		for _, a := range addresses {
			if network, ok := a.(*net.IPNet); ok && network.IP.Equal(own) {
				return device.Name, nil
			}
		}
	}
	return "", fmt.Errorf("no network device has the address %v", own)
}

// sinceBoot returns the machine's own counts.
func sinceBoot(device string) (s Sample) {
	if ticks := numbers("/proc/stat", "cpu "); len(ticks) >= 8 {
		s.Busy = time.Duration(ticks[0]+ticks[1]+ticks[2]+ticks[5]+ticks[6]) * tick
		s.Idle = time.Duration(ticks[3]+ticks[4]+ticks[7]) * tick
		s.Disk, s.Stolen = time.Duration(ticks[4])*tick, time.Duration(ticks[7])*tick
	}
	if counts := numbers("/proc/net/dev", device+":"); len(counts) > 8 {
		s.Received, s.Sent = counts[0], counts[8]
	}
	return s
}

// bytesRead returns what a rank has read. A process takes over the counts of the children
// that it has waited for, so the highest in its family is the best figure.
func bytesRead(family []int) (most int64) {
	for _, pid := range family {
		for _, n := range numbers("/proc/"+strconv.Itoa(pid)+"/io", "rchar:") {
			most = max(most, n)
		}
	}
	return most
}

// numbers returns those that follow a label at the start of a line of a file.
func numbers(file, label string) (found []int64) {
	text, _ := os.ReadFile(file) // a process may be gone
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(strings.TrimSpace(line), label); ok {
			for field := range strings.FieldsSeq(rest) {
				n, _ := strconv.ParseInt(field, 10, 64)
				found = append(found, n)
			}
			break
		}
	}
	return found
}
