package storage

import (
	"fmt"
	"os"
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheCachesOwnMountIsRefusedUntouched(t *testing.T) {
	s := onDisk(t)
	s.write("mnt/hidden", "", "served/a", "")
	j := s.start()
	q := &quirks{name: "treecache"}
	q.mount(t, s.at("served"), s.at("mnt"))
	q.requests.Store(0)

	assert.True(t, j.stat("mnt").IsDir())
	j.refuses("mnt/a", unix.EACCES)
	_, err := j.names("mnt")
	assertRefusal(t, unix.EACCES, err)
	Take([]string{s.at("mnt/a")}, Config{})
	assert.Zero(t, q.requests.Load())
}

func TestPseudoFileSystemsAreRefusedButLeadToStorage(t *testing.T) {
	s := onDisk(t)
	s.write("d/a", "")
	mountAt(t, s.at("proc"), "proc", "")
	mountAt(t, s.at("proc/sys/fs"), "tmpfs", "")
	s.write("proc/sys/fs/a", "a")
	j := s.start()
	assert.True(t, j.stat("/proc").IsDir())
	j.refuses("/proc/self", unix.EACCES)
	j.refuses("proc/absent", unix.EACCES)
	assert.Equal(t, "sys", j.list("proc"))
	j.gives("proc/sys/fs/a", "a")
}

func TestManyMachinesGetSharedStorageAndTheWayToItOnly(t *testing.T) {
	t.Parallel()
	s, node := onStandIn(t), onDisk(t)
	s.write("a", "shared")
	node.write("etc/hosts", "local")
	node.link("home", s.top)
	j := s.startWith(Config{ManyMachines: true}, node.at("home"))

	j.gives("a", "shared")
	assert.Contains(t, j.list(path.Dir(s.top)), path.Base(s.top))
	assert.Equal(t, waypoint("/"), j.stat("/"), "nothing of this machine shows")
	assert.True(t, j.stat(node.at("home")).Shared)
	j.refuses(node.at("etc/hosts"), unix.EACCES)
	j.refuses(node.at("etc/absent"), unix.EACCES) // it could be a bare mount point
	j.refuses(path.Dir(s.top)+"/pyvenv.cfg", unix.ENOENT)
	_, err := j.names(node.at("etc"))
	assertRefusal(t, unix.EACCES, err)
}

func TestNoLinkLeadsRanksToTheLiveFilesOfStorageThatIsRefused(t *testing.T) {
	mounts := Mounts{newMountTable([]*mountinfo.Info{
		{ID: 2, Parent: 1, Mountpoint: "/project", FSType: "nfs"},
		{ID: 3, Parent: 1, Mountpoint: "/absent/pool", FSType: "fuse.mergerfs"},
		{ID: 4, Parent: 3, Mountpoint: "/absent/pool/served", FSType: "nfs"},
		{ID: 5, Parent: 1, Mountpoint: "/absent2/pool", FSType: "fuse.mergerfs"},
	}, nil)}
	for _, to := range []string{"/absent2", "/absent2/pool", "/absent2/pool/data"} {
		assert.True(t, mounts.LeadsToStorage(to), to)
		assert.False(t, mounts.LeavesStorage("/project", to, true), to)
	}
	assert.Error(t, mounts.CheckServed("/absent/pool", false))
	assert.NoError(t, mounts.CheckServed("/absent/pool/served", false))
}

func TestRefusedStorageIsNotListedAsIfItHeldOnlyItsMounts(t *testing.T) {
	needRoot(t)
	s := onQuirks(t, &quirks{name: "mergerfs"})
	s.write("a", "a", "served/hidden", "")
	disk := onDisk(t)
	disk.write("b", "b")
	new(quirks).mount(t, disk.disk, s.top+"/served")
	j := s.start()
	_, err := j.names(s.top)
	assertRefusal(t, unix.EIO, err)
	j.gives("served/b", "b")
}

func TestOnlyAbsoluteLinksIntoStorageStayInside(t *testing.T) {
	t.Parallel()
	remote, disk := onStandIn(t), onDisk(t)
	disk.link("alias", remote.top)
	cases := []struct {
		from   site
		target string
		shared bool
	}{
		{remote, remote.top + "/env/../lib", true},
		{remote, disk.at("alias/lib"), true},
		{remote, disk.at("file"), false},
		{remote, "/usr/lib/libc.so", false},
		{remote, "relative", false},
		{disk, disk.at("file"), true},
		{disk, remote.top + "/lib", true},
		{disk, "/etc/hosts", false},
		{disk, "/dev/null", false},
		{disk, "/proc/self/exe", false},
	}
	for i, c := range cases {
		c.from.link(fmt.Sprint(i), c.target)
	}
	j := remote.start(disk.top)
	for i, c := range cases {
		assert.Equal(t, c.shared, j.stat(fmt.Sprint(c.from.top, "/", i)).Shared, c.target)
	}
	assert.Empty(t, remote.server.Counts().Missing, "no target was looked up")
}

func TestVolumesDifferByMountAndOutliveTheRoot(t *testing.T) {
	s := onDisk(t)
	mountAt(t, s.at("one"), "tmpfs", "")
	mountAt(t, s.at("two"), "tmpfs", "")
	j, other := s.start(), s.start()
	assert.NotEqual(t, j.stat("one").Volume, j.stat("two").Volume)
	assert.Equal(t, j.stat("one"), other.stat("one"))
}

func TestMountOnTheServerIsServedThoughItsListingNamesAnotherInode(t *testing.T) {
	s, other := onStandIn(t), onDisk(t)
	s.write("d/a", "a", "d/b", "b", "d/mounted/hidden", "")
	other.write("c", "c")
	needRoot(t)
	require.NoError(t, unix.Mount(other.disk, s.at("d/mounted"), "", unix.MS_BIND, ""))
	defer func() { _ = unix.Unmount(s.at("d/mounted"), unix.MNT_DETACH) }()
	j := s.start()
	j.gives("d/a", "a")
	j.gives("d/b", "b")
	j.gives("d/mounted/c", "c")
}

func TestOverlayLayersKeepTheirInodesApart(t *testing.T) {
	s := onDisk(t)
	mountAt(t, s.at("one"), "tmpfs", "")
	mountAt(t, s.at("two"), "tmpfs", "")
	s.write("one/d/a", "a", "two/d/b", "b")
	mountAt(t, s.at("both"), "overlay", "xino=off,lowerdir="+s.at("one")+":"+s.at("two"))
	j := s.start()
	j.gives("both/d/a", "a")
	j.gives("both/d/b", "b")
	a, b := j.stat("both/d/a"), j.stat("both/d/b")
	assert.NotEqual(t, [2]uint64{a.Volume, a.Ino}, [2]uint64{b.Volume, b.Ino})
}

func TestStatDoesNotSetOffAnAutomount(t *testing.T) {
	var daemon [2]int
	require.NoError(t, unix.Pipe2(daemon[:], unix.O_CLOEXEC|unix.O_NONBLOCK))
	defer unix.Close(daemon[0])
	defer unix.Close(daemon[1])
	s := onDisk(t)
	// No process of this test is in the daemon's group, so entering would ask it.
	mountAt(t, s.at("auto"), "autofs", fmt.Sprintf("fd=%d,pgrp=1,minproto=5,maxproto=5,direct", daemon[1]))
	assert.True(t, s.start().stat("auto").ByName)
	_, err := unix.Read(daemon[0], make([]byte, 1))
	assert.ErrorIs(t, err, unix.EAGAIN)
}

func TestMountTableShowsWhatPathsLeadTo(t *testing.T) {
	parse := func(previous mountTable, mounts ...string) mountTable {
		var infos []*mountinfo.Info
		for _, line := range mounts {
			info := new(mountinfo.Info)
			_, err := fmt.Sscan(line, &info.ID, &info.Parent, &info.Mountpoint, &info.FSType)
			require.NoError(t, err)
			infos = append(infos, info)
		}
		return newMountTable(infos, previous)
	}
	first := parse(nil, "1 1 / ext4", "2 1 /a/b nfs", "3 1 /a lustre", "4 1 /home autofs", "5 4 /home nfs",
		"6 1 /cache fuse.treecache", "7 6 /cache/in nfs", "8 1 /s tmpfs", "9 8 /s gpfs")
	for name, fsType := range map[string]string{
		"/": "ext4", "/ab": "ext4", "/a/b/c": "lustre", "/home/me": "nfs", "/cache/in": "fuse.treecache", "/s": "gpfs",
	} {
		assert.Equal(t, fsType, first.covering(name).fsType, name)
	}
	second := parse(first, "1 1 / ext4", "4 1 /home autofs", "8 1 /s tmpfs")
	for name, lost := range map[string]bool{"/": false, "/a": true, "/s": true, "/home": false, "/cache": false} {
		assert.Equal(t, lost, second.covering(name).lost, name)
	}
	assert.False(t, parse(second, "1 1 / ext4", "10 1 /a lustre").covering("/a").lost)
}

const nobody = 65534

// becomeNobody changes the whole process's user, so the test must not be parallel.
func becomeNobody(s site) {
	needRoot(s)
	for dir := s.top; strings.HasPrefix(dir, os.TempDir()+"/"); dir = path.Dir(dir) {
		require.NoError(s, os.Chmod(dir, 0o755))
	}
	require.NoError(s, syscall.Setresuid(nobody, nobody, 0))
	s.Cleanup(func() { require.NoError(s, syscall.Setresuid(0, 0, 0)) })
}

func (s site) chmod(name string, mode os.FileMode) { require.NoError(s, os.Chmod(s.at(name), mode)) }

func TestUnreadableFilesAndDirectoriesAnswerAsOnStorage(t *testing.T) {
	s := onDisk(t)
	s.write("secret", "text", "searchable/a", "a", "closed/a", "a")
	s.chmod("secret", 0o600)
	s.chmod("searchable", 0o711)
	s.chmod("closed", 0o700)
	becomeNobody(s)
	j := s.start()

	assert.False(t, j.stat("secret").Inline)
	assert.EqualValues(t, 4, j.stat("secret").Size)
	j.refuses("secret", unix.EACCES)

	assert.True(t, j.stat("searchable").ByName)
	j.gives("searchable/a", "a")
	j.refuses("searchable/absent", unix.ENOENT)
	_, err := j.names("searchable")
	assertRefusal(t, unix.EACCES, err)
	j.refuses("closed/a", unix.EACCES)
}

func TestALocalDirectoryAboveStorageListsItsLinksToStorage(t *testing.T) {
	t.Parallel()
	node := onDisk(t)
	s := site{TB: t, disk: t.TempDir(), top: node.at("mounted")}
	require.NoError(t, os.Mkdir(s.top, 0o755))
	new(quirks).mount(t, s.disk, s.top)
	node.link("absolute", s.top+"/a")
	node.link("relative", "mounted/b")
	node.link("local", "nowhere")
	assert.Equal(t, "absolute mounted relative", s.startWith(Config{ManyMachines: true}).list(node.top))
}

func TestALocalLinkThatIsRepointedDoesNotLeadToItsNewTarget(t *testing.T) {
	t.Parallel()
	s, node := onStandIn(t), onDisk(t)
	point := func(version string) {
		for _, name := range []string{"named", "other"} {
			node.remove(name)
			node.link(name, s.top+version)
		}
	}
	point("/old")
	j := s.startWith(Config{ManyMachines: true}, node.at("named"))
	point("/new")
	assert.Equal(t, s.top+"/old", j.stat(node.at("named")).Target)
	j.refuses(node.at("other"), unix.ESTALE)
}
