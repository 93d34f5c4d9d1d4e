package launch

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hosts"
)

// mockHosts stands for any number of hosts and the ssh between them. Spawners are the real ones, and agents only speak their lines.
type mockHosts struct {
	// Each login takes login, and one in a hundred takes late more.
	login, late time.Duration
	// On the host called refusing ssh fails at once, and on the one called hanging it never says anything.
	refusing, hanging string

	mu    sync.Mutex // guards the rest
	hosts map[string]*mockHost
}

type mockHost struct {
	// A host that is dead says nothing, and its connections stay open.
	dead bool
	// commands counts those that it is running on other hosts, and mostCommands is the most that it ever has.
	commands, mostCommands int
	// killSpawner ends its spawner, if it has had one.
	killSpawner func()

	// The rest are of its agent.
	starts  int
	streams int
	stage   stage
	stopped bool
}

// with calls f on a host, with m.mu held.
func (m *mockHosts) with(name string, f func(*mockHost)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.hosts == nil {
		m.hosts = map[string]*mockHost{}
	}
	if m.hosts[name] == nil {
		m.hosts[name] = &mockHost{dead: strings.HasPrefix(name, deadPrefix)}
	}
	f(m.hosts[name])
}

func (m *mockHosts) get(name string) (copied mockHost) {
	m.with(name, func(h *mockHost) { copied = *h })
	return copied
}

// A link loses all that is written to it once either of its ends is dead.
type link struct {
	*io.PipeWriter
	isCut func() bool
}

func (l link) Write(p []byte) (int, error) {
	if l.isCut() {
		return len(p), nil
	}
	return l.PipeWriter.Write(p)
}

func (l link) Close() error {
	if l.isCut() {
		return nil
	}
	return l.PipeWriter.Close()
}

// openFrom returns the Shell.Open of a host. All commands end with world.
func (m *mockHosts) openFrom(world context.Context, from string) func(context.Context, hosts.Target, []string) (io.WriteCloser, io.Reader) {
	return func(ctx context.Context, on hosts.Target, argv []string) (io.WriteCloser, io.Reader) {
		m.with(from, func(h *mockHost) {
			h.commands++
			h.mostCommands = max(h.mostCommands, h.commands)
		})
		isCut := func() bool { return m.get(from).dead || m.get(on.Name).dead }
		input, toInput := io.Pipe()
		output, toOutput := io.Pipe()
		end := sync.OnceFunc(func() {
			m.with(from, func(h *mockHost) { h.commands-- })
			toOutput.CloseWithError(errors.New("ssh ended"))
			input.CloseWithError(io.EOF)
		})
		context.AfterFunc(world, end)
		context.AfterFunc(ctx, func() {
			if !m.get(from).dead {
				end()
			}
		})
		go func() {
			if from == m.hanging {
				return
			}
			if from != m.refusing {
				time.Sleep(m.login + m.lateness(on.Name, argv))
				if !isCut() {
					m.run(world, on.Name, argv, input, link{toOutput, isCut}, end)
				}
			}
			if !isCut() {
				end()
			}
		}()
		return link{toInput, isCut}, output
	}
}

// lateness returns late for one command in a hundred.
func (m *mockHosts) lateness(host string, argv []string) time.Duration {
	if crc32.ChecksumIEEE(fmt.Append(nil, len(argv), host))%100 == 0 {
		return m.late
	}
	return 0
}

// run does what argv would on a host. End breaks its connection.
func (m *mockHosts) run(world context.Context, host string, argv []string, input io.Reader, output io.Writer, end func()) {
	switch argv[2] {
	case spawnScript:
		m.with(host, func(h *mockHost) { h.killSpawner = end })
		_ = (&spawner{heard: map[string]stage{}, open: m.openFrom(world, host)}).serve(argv[3], input, output) // its parent sees it end
	case attachScript:
		if m.get(host).streams > 0 || m.get(host).stage == ready {
			m.attach(tagOf(argv[3]), host, input, output, 0)
		} else if argv[5] != "echo" {
			m.run(world, host, argv[5:], input, output, end)
		}
	case "echo $" + stepVariable: // as if the command had started no step
		fmt.Fprintln(output, 0)
	case "exit 0":
	case rejoinScript: // the launcher then has no news of the host
	default:
		m.with(host, func(h *mockHost) { h.starts, h.stage = h.starts+1, listening })
		arguments, skipped := argv[slices.Index(argv, "treecache")+1:], 0
		if strings.Contains(argv[2], receive) { // a seed, whose input has the program
			skipped, _ = strconv.Atoi(arguments[2])
		}
		m.attach(tagOf(arguments[0]), host, input, output, skipped)
	}
}

// attach serves one stream of a host's agent. So many bytes follow the first line that are no lines.
func (m *mockHosts) attach(t tag, host string, input io.Reader, output io.Writer, skipped int) {
	m.with(host, func(h *mockHost) { h.streams++ })
	defer m.with(host, func(h *mockHost) { h.streams = max(h.streams-1, 0) })
	say := func(s stage, detail string) {
		fmt.Fprintln(output, t.line(message{s, host, detail}))
	}
	say(reachable, "")
	say(m.get(host).stage, mockReservation(host))
	lines := bufio.NewReader(input)
	if skipped > 0 {
		_, _ = lines.ReadString('\n') // or else the next read fails too
		_, _ = lines.Discard(skipped)
	}
	for line, err := lines.ReadString('\n'); err == nil; line, err = lines.ReadString('\n') {
		s, detail, isLast := mockAnswer(line)
		m.with(host, func(h *mockHost) {
			if h.stopped = h.stopped || isLast; s == ready {
				h.stage = ready
			}
		})
		if s != "" {
			say(s, detail)
		}
		if isLast {
			return
		}
	}
}

func mockReservation(host string) string {
	return reservation{Address: job.Address{Host: host, Port: 12000}, RelayPort: 12099, Base: true, Stable: true}.String()
}

// mockAnswer returns what an agent says to a line of its input, if anything.
func mockAnswer(line string) (_ stage, detail string, isLast bool) {
	if strings.HasPrefix(line, `{"Key"`) {
		return ready, "", false
	}
	switch o, _ := control.ParseOrders(line); {
	case o.End != "":
		return inState, fmt.Sprintf(`{"Seq":%d,"Barrier":%[1]d,"Ended":true}`, math.MaxInt32), true
	case o.Barrier > 0:
		return inState, fmt.Sprintf(`{"Seq":%d,"Barrier":%d}`, o.Seq, o.Barrier), false
	}
	return "", "", false
}
