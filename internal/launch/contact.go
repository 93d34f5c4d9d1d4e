package launch

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/relay"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/sys/owned"
)

// A word is a line of an agent's input, other than its parcel.
type word string

const (
	// pollWord asks for a polled message, which shows that all earlier news has arrived.
	pollWord word = "poll"
	// stopWord ends the agent, and leaveWord has it end after the job's last rank. Its shell goes by their first word.
	stopWord, leaveWord word = "stop", "stop after ranks"
	// finishWord is leaveWord for a launch at a centre that has ended by itself, and was not cancelled.
	finishWord word = "stop after leftovers"
)

// RejoinCommand is the subcommand that must call Rejoin with its two arguments.
const RejoinCommand = "rejoin"

const (
	// In an agent's directory, rejoinSocket lets in a launcher that has lost its way there, and newsFile has all news, in case the agent is killed.
	rejoinSocket, newsFile = "rejoin.socket", "news"
	// newsBacklog is how many lines may wait for a stalled disk.
	newsBacklog = 64
)

// newsDir has the newsFile of an agent that has ended with news untold, until the launcher asks or a later launch sweeps it away.
func newsDir(dir string) string { return dir + "-news" }

// A contact is an agent's dealings with its launcher. It is safe for concurrent use.
type contact struct {
	dir, host string
	parcels   chan relay.Parcel
	// stopped ends when the launcher says to stop, and alone when it has given any last word, or its input has ended.
	stopped, alone context.Context
	stop, abandon  context.CancelFunc
	// dismissed says that it has given a last word.
	dismissed atomic.Bool
	// wasSound says that the mount was there at stopWord, so that its end is no loss. A late host may be polled after that.
	wasSound atomic.Bool
	// nodes are set once they have started.
	nodes atomic.Pointer[supervisor.Host]
	// isChild says that the launcher is this process's parent, the way to which ends only with the launcher.
	isChild  bool
	toFile   chan string
	overseer *overseer

	mu     sync.Mutex // guards the rest
	output io.Writer
	// harm and ranks are the lines that sum up the news.
	harm, ranks string
	untold      bool
}

func newContact(dir, host string, output io.Writer) *contact {
	launcher, _ := scratch.Owner(Cache{Dir: dir}.launcherDir()) // mostly it is on another machine
	c := &contact{
		dir: dir, host: host, output: output, isChild: launcher == os.Getppid(),
		parcels: make(chan relay.Parcel, 1), toFile: make(chan string, newsBacklog),
	}
	c.overseer = newOverseer(c)
	c.stopped, c.stop = context.WithCancel(context.Background())
	c.alone, c.abandon = context.WithCancel(c.stopped)
	return c
}

// open begins to follow input, and any launcher that rejoins. The agent's directory must be claimed.
func (c *contact) open(input io.Reader) error {
	file, err := os.OpenFile(filepath.Join(c.dir, newsFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	listener, err := job.ListenIn(c.dir, rejoinSocket)
	if err := cmp.Or(err, c.overseer.open()); err != nil {
		return err
	}
	go func() {
		for line := range c.toFile {
			_, _ = file.WriteString(line) // the launcher is told as well
		}
	}()
	go func() {
		for launcher, err := listener.Accept(); err == nil; launcher, err = listener.Accept() {
			c.rejoin(launcher)
		}
	}()
	go c.follow(io.MultiReader(strings.NewReader(os.Getenv(heardVariable)+"\n"), input))
	return nil
}

func (c *contact) follow(input io.Reader) {
	defer c.abandon()
	r := bufio.NewReader(input)
	for line, err := r.ReadString('\n'); err == nil; line, err = r.ReadString('\n') {
		var p relay.Parcel
		switch w := word(strings.TrimSpace(line)); {
		case w == pollWord:
			c.answerPoll()
		case strings.HasPrefix(line, topicMark):
			c.overseer.hear(line)
		case w == finishWord:
			c.finish()
			return
		case w == stopWord:
			c.wasSound.Store(c.trouble() == "")
			c.stop()
			fallthrough
		case w == leaveWord:
			c.dismissed.Store(true)
			return
		case json.Unmarshal([]byte(line), &p) == nil:
			c.parcels <- p
		}
	}
}

func (c *contact) answerPoll() {
	if h := c.nodes.Load(); h != nil && h.WasUsed() {
		c.say(used, "")
	}
	c.say(polled, c.trouble())
}

// trouble says why the prefix no longer leads to the cache, if it does not.
func (c *contact) trouble() string {
	if h := c.nodes.Load(); h != nil && h.HasLostMount() && !c.wasSound.Load() {
		return "had lost its mount"
	}
	return ""
}

// rejoin makes launcher the way for all messages, from the news so far. After stopWord it stays open until the agent has ended.
func (c *contact) rejoin(launcher net.Conn) {
	c.mu.Lock()
	c.output = launcher
	_, _ = io.WriteString(launcher, c.harm+c.ranks) // or else no word comes either
	c.mu.Unlock()
	if c.follow(launcher); c.stopped.Err() == nil {
		_ = launcher.Close()
	}
}

// Rejoin polls the agent in dir, gives it a last word, and copies what it says to output. If the agent is dead,
// it copies the bad news in its file. The good may have been overtaken by a line that was never written.
func Rejoin(dir, last string, output io.Writer) error {
	if word(last) == newsWord {
		return copyNews(dir, output)
	}
	agent, err := job.DialIn(dir, rejoinSocket)
	if err != nil {
		news, err := os.ReadFile(filepath.Join(dir, newsFile))
		lines := slices.Collect(strings.Lines(string(news)))
		for i, line := range lines {
			if m, _ := tagOf(dir).parse(line); m.stage == harmed || m.stage == occupied && i == len(lines)-1 {
				_, err = io.WriteString(output, line)
			}
		}
		return err
	}
	defer agent.Close()
	if _, err = fmt.Fprintf(agent, "%s\n%s\n", pollWord, last); err == nil {
		_, err = io.Copy(output, agent)
	}
	return err
}

func (c *contact) line(s stage, detail string) string {
	return tagOf(c.dir).line(message{s, c.host, detail}) + "\n"
}

// say sends a message that is not kept.
func (c *contact) say(s stage, detail string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, _ = io.WriteString(c.output, c.line(s, detail)) // the launcher asks a host that it does not hear from
}

// report gives news of ranks. A write that succeeds may still never arrive, so all of it is kept.
func (c *contact) report(s stage, detail string) {
	line := c.line(s, detail)
	c.mu.Lock()
	defer c.mu.Unlock()
	if s != harmed {
		c.ranks = line
	} else if c.harm == "" {
		c.harm = line
	}
	select {
	case c.toFile <- line:
	default:
	}
	if _, err := io.WriteString(c.output, line); err != nil {
		c.untold = true
	}
}

// close leaves the news in newsDir, if the launcher may lack some and may still ask.
func (c *contact) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isChild || c.dismissed.Load() || !c.untold && c.harm == "" {
		return
	}
	if owned.MakePrivate(newsDir(c.dir)) == nil { // or else the launcher takes the host for lost
		_ = os.WriteFile(filepath.Join(newsDir(c.dir), newsFile), []byte(c.harm+c.ranks), 0o600)
	}
}
