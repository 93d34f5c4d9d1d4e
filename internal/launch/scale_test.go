package launch

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/sys/timed"
)

// These tests run the real launcher. Its ssh and srun are this test program, of which each process plays all the hosts behind it.

const (
	// mockVariable makes the program that mock, and gives how long a login takes and how late one in a hundred is.
	mockVariable = "TREECACHE_TEST_LOGINS"
	// With noHopsVariable set, hosts cannot reach each other.
	noHopsVariable = "TREECACHE_TEST_NO_HOPS"
	// deadPrefix begins the names of hosts that never answer.
	deadPrefix = "dead"
	// silence outlasts a test, and ends such a mock if the test has crashed.
	silence = 5 * time.Minute
)

func TestMain(m *testing.M) {
	mock := new(mockHosts)
	if _, err := fmt.Sscan(os.Getenv(mockVariable), &mock.login, &mock.late); err != nil {
		os.Exit(m.Run())
	}
	if strings.HasPrefix(os.Args[1], "--") {
		mock.srun(os.Args[1:])
	} else {
		mock.ssh(os.Args[1], os.Args[2:])
	}
	syscall.Exit(0) // the race detector would first sleep for a second
}

func (m *mockHosts) ssh(host string, argv []string) {
	time.Sleep(m.login + m.lateness(host, argv))
	switch {
	case strings.HasPrefix(host, deadPrefix):
		time.Sleep(silence)
	case argv[len(argv)-1] != "true": // which is what Shell.Hops runs
		m.run(context.Background(), host, argv, os.Stdin, os.Stdout, nil)
	case os.Getenv(noHopsVariable) != "":
		os.Exit(255)
	}
}

// srun plays a step. Its tasks answer the roll call, and become agents if they are given any input.
func (m *mockHosts) srun(argv []string) {
	list := argv[slices.IndexFunc(argv, func(word string) bool { return strings.HasPrefix(word, "--nodelist=") })][len("--nodelist="):]
	text, err := os.ReadFile(list)
	if err != nil { // it is one host's name
		m.ssh(list, argv[slices.Index(argv, "/bin/sh"):])
		return
	}
	names, t := strings.Fields(string(text)), tagOf(argv[slices.Index(argv, "treecache")+1])
	live := slices.DeleteFunc(slices.Clone(names), func(host string) bool { return strings.HasPrefix(host, deadPrefix) })
	var tasks sync.WaitGroup
	for _, host := range live {
		tasks.Go(func() {
			time.Sleep(m.login + m.lateness(host, names))
			fmt.Println(t.line(message{reachable, host, ""}))
		})
	}
	if tasks.Wait(); len(live) < len(names) {
		time.Sleep(silence)
	}
	lines := bufio.NewReader(os.Stdin)
	if _, err := lines.ReadString('\n'); err != nil {
		return
	}
	for _, host := range names {
		fmt.Println(t.line(message{listening, host, mockReservation(host)}))
	}
	for line, err := lines.ReadString('\n'); err == nil; line, err = lines.ReadString('\n') {
		if s, detail, _ := mockAnswer(line); s != "" {
			for _, host := range names {
				fmt.Println(t.line(message{s, host, detail}))
			}
		}
	}
}

// mockJob returns so many hosts, of which some are dead, that are reached by the mock of "srun" or "ssh".
func mockJob(t testing.TB, launcher string, count, dead int) Allocation {
	self, err := os.Executable()
	require.NoError(t, err)
	a := Allocation{Shared: true, Addresses: map[string]string{}}
	for i := range count {
		name := fmt.Sprint("n", i)
		if dead > 0 && i%(count/dead) == count/dead/2 {
			name = deadPrefix + name
		}
		a.Hosts, a.Addresses[name] = append(a.Hosts, hostlist.Host{Name: name}), "127.0.0.1"
	}
	if launcher == "srun" {
		a.Slurm = &hosts.Slurm{Srun: self}
	} else {
		a.Shell.Words = []string{"sh", "-c", `eval "exec \"\$0\" \"\$1\" $2"`, self}
	}
	return a
}

// startMocks starts a job for a command that wraps its ranks.
func startMocks(t testing.TB, a Allocation, login, late time.Duration) (*Fleet, error) {
	t.Setenv(mockVariable, fmt.Sprint(int64(login), " ", int64(late)))
	t.Setenv("GOMAXPROCS", "2")
	relays, err := net.Listen("tcp", "127.0.0.1:0") // a host that is late at the end is called here, and found to have no agent
	require.NoError(t, err)
	t.Cleanup(func() { _ = relays.Close() })
	go func() {
		for c, err := relays.Accept(); err == nil; c, err = relays.Accept() {
			_ = c.Close()
		}
	}()
	o := Options{Parent: t.TempDir(), Timeout: 2 * time.Minute, Command: []string{"srun", "true"}, Notify: t.Logf}
	o.Port = relays.Addr().(*net.TCPAddr).Port - portTries + 1
	spec := &job.Spec{Key: job.NewKey()}
	f, err := newFleet(a, spec, o)
	require.NoError(t, err)
	return f, f.start(t.Context(), spec, o)
}

func awaitReadyHosts(t testing.TB, f *Fleet, count int) {
	require.Eventually(t, func() bool {
		up, _ := f.tracker.partition(ready)
		return len(up) == count
	}, 2*time.Minute, pollEvery)
}

// A usage is what this process holds.
type usage struct{ threads, processes, descriptors int }

func usageNow() usage {
	threads, _ := filepath.Glob("/proc/self/task/*")
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	processes := 0
	for _, thread := range threads {
		children, _ := os.ReadFile(thread + "/children") // it may have ended
		processes += len(strings.Fields(string(children)))
	}
	return usage{len(threads), processes, len(descriptors)}
}

// watchUsage returns a function that gives the most that this process has held meanwhile.
func watchUsage() (most func() usage) {
	var peak usage
	done, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		for ; !timed.IsClosed(done); time.Sleep(20 * time.Millisecond) {
			now := usageNow()
			peak = usage{max(peak.threads, now.threads), max(peak.processes, now.processes), max(peak.descriptors, now.descriptors)}
		}
	}()
	return func() usage {
		close(done)
		<-ended
		return peak
	}
}

func TestTheLauncherOfALargeJobHoldsFewThreadsProcessesAndDescriptors(t *testing.T) {
	const count, dead = 20000, 10
	for _, launcher := range []string{"srun", "ssh"} {
		t.Run(launcher, func(t *testing.T) {
			most := watchUsage()
			f, err := startMocks(t, mockJob(t, launcher, count, dead), 0, 0)
			require.NoError(t, err)
			awaitReadyHosts(t, f, count-dead)
			require.NoError(t, f.Stop())
			peak := most()
			t.Logf("%+v", peak)
			assert.Less(t, max(peak.threads, peak.processes, peak.descriptors), 200)
		})
	}
}

func TestTheLauncherStartsAllHostsIfTheyCannotReachEachOther(t *testing.T) {
	const count = mostLeaves + seedRounds*mostSeeds + 1
	t.Setenv(noHopsVariable, "1")
	f, err := startMocks(t, mockJob(t, "ssh", count, 0), 0, 0)
	require.NoError(t, err)
	awaitReadyHosts(t, f, count)
	assert.GreaterOrEqual(t, usageNow().processes, count)
	require.NoError(t, f.Stop())
}

func TestAJobIsRefusedIfItIsTooLargeForThat(t *testing.T) {
	t.Setenv(noHopsVariable, "1")
	f, err := startMocks(t, mockJob(t, "ssh", 10624, 0), 0, 0)
	assert.ErrorContains(t, err, "the hosts cannot reach each other by sh; allow that, or run `treecache plan`")
	require.NoError(t, f.Stop())
}

// BenchmarkStartAndEnd times a launch in which ten hosts are dead, each login takes 0.2 s, and one in a hundred takes 2 s more.
func BenchmarkStartAndEnd(b *testing.B) {
	const dead = 10
	for _, launcher := range []string{"srun", "ssh"} {
		for _, count := range []int{10624, 20000} {
			b.Run(fmt.Sprint(launcher, "/", count), func(b *testing.B) {
				var start, end time.Duration
				most := watchUsage()
				for b.Loop() {
					began := time.Now()
					f, err := startMocks(b, mockJob(b, launcher, count, dead), login, 2*time.Second)
					require.NoError(b, err)
					awaitReadyHosts(b, f, count-dead)
					ready := time.Now()
					require.NoError(b, f.Stop())
					start, end = start+ready.Sub(began), end+time.Since(ready)
				}
				peak := most()
				b.ReportMetric(start.Seconds()/float64(b.N), "start-s")
				b.ReportMetric(end.Seconds()/float64(b.N), "end-s")
				b.ReportMetric(float64(peak.threads), "threads")
				b.ReportMetric(float64(peak.processes), "processes")
				b.ReportMetric(float64(peak.descriptors), "descriptors")
			})
		}
	}
}
