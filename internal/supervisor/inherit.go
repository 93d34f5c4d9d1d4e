package supervisor

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// An Inheritance is what a node's process has from the supervisor.
type Inheritance struct {
	Local job.Local
	Cache *os.File
	// Extra depends on the process. The cache process gets the control socket. The mount process and the lifeline
	// process each get a line to the supervisor, and the lifeline has the anchor as its Cache. The namespace process
	// gets "/" in the supervisor's mount namespace.
	Extra *os.File

	status, alarm, listener, users *os.File
	heartbeat                      heartbeat
}

// Inherit calls run with this process's inheritance. When run returns, it tells
// the supervisor why, and exits. It returns only if there is no supervisor.
func Inherit(dir job.Dir, run func(Inheritance) error) (err error) {
	var o childConfig
	var spec *job.Spec
	if err = binary.Read(os.Stdin, binary.LittleEndian, &o); err == nil {
		spec, err = decodeInChild(o.file(specFD, "spec"))
	}
	if err != nil {
		return fmt.Errorf("this command is only for treecache itself to run: %w", err)
	}
	_ = os.WriteFile("/proc/self/comm", []byte("treecache"), 0) // or top shows "exe"
	proc.IgnoreRanksSignals(o.IgnoreTerm)
	startLog(o.Node)
	liftThreadLimit()
	if o.HoldsThreads {
		job.HoldThreads(threadsToHold(os.Args[1], spec))
	}
	in := Inheritance{
		Local: job.Local{
			Spec: spec, Node: int(o.Node), Dir: dir, CacheSize: o.CacheSize, DiskReserve: o.DiskReserve, Incarnation: o.Incarnation, HoldsThreads: o.HoldsThreads,
			Disk: o.file(diskFD, dir.Cache()), RestartState: o.file(restartStateFD, "legacy"), Ledger: o.file(ledgerFD, "ledger"),
		},
		Cache:     o.file(cacheFD, "arena"),
		Extra:     o.file(extraFD, "extra"),
		listener:  o.file(listenerFD, "listener"),
		status:    o.file(statusFD, "supervisor"),
		alarm:     o.file(alarmFD, "alarm"),
		heartbeat: heartbeat{o.file(heartbeatFD, "heartbeat")},
		users:     o.file(usersFD, "users"),
	}
	in.explain(run(in))
	os.Exit(1)
	return nil
}

func (in Inheritance) tell(what news, detail string) {
	_, _ = fmt.Fprintf(in.status, "%s %q\n", what, detail) // the supervisor may have died
}

// Ready tells the supervisor that ranks may start.
func (in Inheritance) Ready() { in.tell(isReady, "") }

// Beat tells the supervisor, in the background, that this process works for as long as check keeps returning.
func (in Inheritance) Beat(check func()) { go in.heartbeat.keepUp(check) }

// harmed tells the supervisor why the job must fail.
func (in Inheritance) harmed(why error) { in.tell(hasHarmed, why.Error()) }

// misled tells the supervisor of an outage that may have misled ranks.
func (in Inheritance) misled(why error) { in.tell(sawOutage, why.Error()) }

// Supervision is for the mount process.
func (in Inheritance) Supervision() (fuse.Supervision, error) {
	s := fuse.Supervision{Alarm: deadline.NewAlarm(in.alarm), Ranks: &guard.Ranks{Software: guard.SoftwareOf(in.Local.Spec), Failed: in.harmed, Oversight: in.oversight()}}
	attachmentOf(in.Local.Spec).equip(in, &s)
	err := s.Attend(in.Extra, in.Beat)
	return s, err
}

// explain tells the supervisor why this process is ending, if it has not already.
func (in Inheritance) explain(why error) {
	if why != nil {
		in.tell(isEnding, why.Error())
	}
	_ = in.status.Close()
}

// file returns an inherited descriptor, or nil if the supervisor passed none there.
func (o childConfig) file(fd int, name string) *os.File {
	if fd >= heartbeatFD && !o.Passed[fd-heartbeatFD] {
		return nil
	}
	syscall.CloseOnExec(fd)
	return os.NewFile(uintptr(fd), name)
}

// Listeners returns the cache process's control socket, and its port or nil if it has none.
func (in Inheritance) Listeners() (control, peers net.Listener, err error) {
	defer in.Extra.Close()
	if control, err = net.FileListener(in.Extra); err != nil || in.listener == nil {
		return control, nil, err
	}
	defer in.listener.Close()
	peers, err = net.FileListener(in.listener)
	return control, peers, err
}
