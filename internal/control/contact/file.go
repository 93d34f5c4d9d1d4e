package contact

import (
	"cmp"
	"io"
	"net"
	"os"
	"path/filepath"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/owned"
)

// A write that succeeds may still never arrive, and the agent may be dead when the launcher asks. So a state that would fail the job is also kept on the host.

// File is in an agent's directory. It has the state as of the last change of Occupied or Failure, if that is bad.
// It is otherwise empty: a good state may have been overtaken by one that was never written.
const File = "state"

// fileBacklog is how many states may wait for a stalled disk.
const fileBacklog = 64

// LeftDir has the File of an agent that has ended with its state untold, until the launcher asks or a later launch sweeps it away.
func LeftDir(dir string) string { return dir + "-news" }

func (c *Contact) openFile() error {
	file, err := os.OpenFile(filepath.Join(c.Dir, File), os.O_WRONLY|os.O_CREATE, 0o600)
	go func() {
		for text := range c.toFile { // the launcher is told as well
			_, _ = file.WriteAt([]byte(text), 0)
			_ = file.Truncate(int64(len(text)))
		}
	}()
	return err
}

// Failed is for supervisor.Config.
func (c *Contact) Failed(why error) {
	c.updateAndKeep(func(s *control.State) { s.Failure = cmp.Or(s.Failure, oneLine(why)) })
}

// Occupied is for supervisor.Config.
func (c *Contact) Occupied(is bool) {
	c.updateAndKeep(func(s *control.State) { s.Occupied, s.HadRanks = is, true })
}

func (c *Contact) updateAndKeep(f func(*control.State)) {
	c.Update(func(s *control.State) {
		f(s)
		text := ""
		if s.Occupied || s.Failure != "" {
			text = s.Lines(c.StateMark)
		}
		select {
		case c.toFile <- text:
		default:
		}
	})
}

// Leave puts the state in LeftDir, if the launcher may lack it and may still ask.
func (c *Contact) Leave() {
	c.writing.Lock()
	defer c.writing.Unlock()
	s, _, _ := c.now()
	if c.dismissed.Load() || s.Failure == "" && (!c.untold || !s.HadRanks) {
		return
	}
	if owned.MakePrivate(LeftDir(c.Dir)) == nil { // or else the launcher takes the host for lost
		_ = os.WriteFile(filepath.Join(LeftDir(c.Dir), File), []byte(s.Lines(c.StateMark)), 0o600)
	}
}

// Rejoin makes input and output a stream to the agent in dir. If that is dead, it writes its File.
func Rejoin(dir string, input io.Reader, output io.Writer) error {
	agent, err := job.DialIn(dir, Socket)
	if err != nil {
		kept, err := os.ReadFile(filepath.Join(dir, File))
		if err == nil {
			_, err = output.Write(kept)
		}
		return err
	}
	defer agent.Close()
	go func() {
		_, _ = io.Copy(agent, input) // the agent may have ended
		_ = agent.(*net.UnixConn).CloseWrite()
	}()
	_, err = io.Copy(output, agent)
	return err
}
