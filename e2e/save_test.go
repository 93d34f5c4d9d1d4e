package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/testbed/account"
	"kestrel.example/treecache/testbed/standin"
)

// drafts returns the files of the saves of p that have not ended well.
func (p *packedTree) drafts() []string {
	names, _ := filepath.Glob(p.file + ".versions/*.partial")
	return names
}

func TestASaveUnderNohupOutlivesAHangUp(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	server := serveStandin(t, standin.Config{Dir: p.top, Ops: 500})
	saving := startProgram(t, "nohup", treecachePath, "snapshot", "save", mountStandin(t, server, "saver")+"/sw", "--out", p.file)
	require.Eventually(t, func() bool { return len(p.drafts()) > 0 }, patience, time.Millisecond)
	_ = saving.cmd.Process.Signal(syscall.SIGHUP) // on a busy machine it may have ended
	saving.wait(t).ok(t)
}

// setACL gives name an ACL with the rights of a mode, and with one more rule.
func setACL(t *testing.T, name, attribute string, mode uint16, named item.ACLRule) {
	rules := item.ACL{
		{Tag: item.ACLOwner, Rights: mode >> 6}, {Tag: item.ACLOwningGroup, Rights: mode >> 3 & 7},
		{Tag: item.ACLMask, Rights: mode>>3&7 | named.Rights}, {Tag: item.ACLOthers, Rights: mode & 7}, named,
	}
	slices.SortFunc(rules, func(a, b item.ACLRule) int { return int(a.Tag) - int(b.Tag) })
	require.NoError(t, unix.Setxattr(name, attribute, rules.Encode(), 0))
}

func TestASharedSaveGoesByACLs(t *testing.T) {
	t.Parallel()
	p, group := newPackedTree(t), fmt.Sprint(os.Getgid())
	const stranger = 54321
	refused := func(flags ...string) string {
		r := treecache(t, append([]string{"snapshot", "save", p.dir, "--out", p.file}, flags...)...)
		assert.NotZero(t, r.code)
		return r.stderr
	}
	setACL(t, p.dir+"/small1", item.ACLAttribute, 0o644, item.ACLRule{Tag: item.ACLUser, ID: stranger})
	assert.Contains(t, refused("--public"), `small1", whose ACL`, "it denies")
	setACL(t, p.dir+"/small1", item.ACLAttribute, 0o600, item.ACLRule{Tag: item.ACLUser, Rights: unix.R_OK, ID: stranger})
	assert.Contains(t, refused("--group", group), `small1", whose ACL`, "only its mask looks like the group's rights")
	assert.NoFileExists(t, p.file)

	granting := item.ACLRule{Tag: item.ACLGroup, Rights: unix.R_OK | unix.X_OK, ID: stranger}
	setACL(t, p.dir+"/small1", item.ACLAttribute, 0o644, granting)
	setACL(t, p.top, "system.posix_acl_default", 0o755, granting)
	p.save(t, "--group", group)
	_, err := unix.Getxattr(p.file, item.ACLAttribute, nil)
	assert.ErrorIs(t, err, unix.ENODATA, "the directory's default ACL would add readers")

	setACL(t, p.file, item.ACLAttribute, 0o400, granting)
	assert.Contains(t, refused(), "shared by an ACL")
}

func TestCopyingOverASnapshotsNameSparesItsVersion(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	p.save(t)
	version, err := filepath.EvalSymlinks(p.file)
	require.NoError(t, err)
	assert.NotZero(t, startProgram(t, "cp", p.dir+"/small1", p.file).wait(t).code)
	startProgram(t, "cp", "-f", p.dir+"/small1", p.file).wait(t).ok(t)
	treecache(t, "snapshot", "verify", version).ok(t)
}

func TestAnEndlessOrderIsRefused(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	r := startProgram(t, "sh", "-c", `head -c 201M /dev/zero | "$@"`, "sh", treecachePath, "snapshot", "save", top, "--out", top+".snap", "--order", "/dev/stdin").wait(t)
	assert.NotZero(t, r.code)
	assert.Contains(t, r.stderr, "is longer than 200 MB")
}

// A groupTree is made by root, with a script. The user of asUser is in the project that it has as $GROUP.
type groupTree struct {
	*testing.T
	top, dir, file string
}

func newGroupTree(t *testing.T, script string) groupTree {
	needRoot(t)
	t.Parallel()
	top := openDir(t)
	shell(t, top, "umask 022; chmod 755 . ..; mkdir sw; cd sw; GROUP="+account.Project+"; "+script)
	return groupTree{t, top, top + "/sw", top + "/sw.snap"}
}

func (p groupTree) save(flags ...string) result {
	return asUser(p.T, append([]string{treecachePath, "snapshot", "save", p.dir, "--out", p.file}, flags...)...).wait(p.T)
}

// saveOutsideGroup saves as the same user, in a login that lacks the project's group.
func (p groupTree) saveOutsideGroup(flags ...string) result {
	return startProgram(p.T, "setpriv", append([]string{"--reuid", account.Name, "--regid", account.Name, "--clear-groups",
		treecachePath, "snapshot", "save", p.dir, "--out", p.file}, flags...)...).wait(p.T)
}

func (p groupTree) launch(script string, flags ...string) result {
	return asUser(p.T, slices.Concat([]string{"env", "-C", "/", "TREECACHE_PLAIN_ERRORS=1", treecachePath, "local", "--nodes", "1", "--cache-size", "64MiB", "--no-remember",
		"--snapshot", p.file, "--in-place", p.dir}, flags, []string{"--", "sh", "-c", "cd " + p.dir + "; " + script})...).wait(p.T)
}

func TestAFailedSaveLeavesTheGroupItsSnapshot(t *testing.T) {
	p := newGroupTree(t, "echo text >f; chgrp $GROUP f; chmod 640 f")
	p.save("--group", account.Project).ok(t)
	assert.Contains(t, p.save("--group", account.Name).stderr, "could read the snapshot, but cannot read")
	startProgram(t, "setpriv", "--reuid", "54321", "--regid", account.Project, "--clear-groups", treecachePath, "snapshot", "verify", p.file).wait(t).ok(t)
}

func TestAFileThatOnlyTheSaverIsGrantedIsNotShared(t *testing.T) {
	p := newGroupTree(t, "echo secret >key")
	setACL(t, p.dir+"/key", item.ACLAttribute, 0o600, item.ACLRule{Tag: item.ACLUser, Rights: unix.R_OK, ID: lstat(t, p.top).Uid})
	assert.Contains(t, p.save("--public").stderr, "everyone could read the snapshot, but cannot read")
	assert.NoFileExists(t, p.file)
}

func TestALoginThatLacksAGroupDoesNotSaveLessThanTheLast(t *testing.T) {
	p := newGroupTree(t, "mkdir lib; echo text >lib/f; chgrp $GROUP lib; chmod 750 lib")
	p.save().ok(t)
	r := p.saveOutsideGroup()
	assert.NotZero(t, r.code)
	assert.Contains(t, r.stderr, `/sw/lib", though the last save could`)
}

func TestWhatWasClosedToTheSaverIsStoragesWhileItHasNotChanged(t *testing.T) {
	p := newGroupTree(t, `mkdir licensed unlisted; for f in key licensed/f unlisted/f unlisted/g; do echo old >$f; done
		chgrp $GROUP key licensed; chmod o= key licensed; chmod 711 unlisted`)
	assert.Contains(t, p.saveOutsideGroup().stderr, fmt.Sprintf("%q", []string{p.dir + "/key", p.dir + "/licensed", p.dir + "/unlisted"}))
	assert.Equal(t, "f\nold\nold\nold\n", p.launch("ls licensed; cat key licensed/f unlisted/f; test ! -e unlisted/absent").ok(t))

	shell(t, p.dir, "echo new >unlisted/f; echo new >key; rm licensed/f")
	r := p.launch("cat key licensed/f unlisted/f unlisted/g")
	assert.Equal(t, "old\n", r.stdout)
	for _, name := range []string{"key", "licensed/f", "unlisted/f"} {
		assert.Contains(t, r.stderr, "cat: "+name+": Stale file handle")
	}
	assert.Contains(t, asUser(t, treecachePath, "snapshot", "diff", p.file).wait(t).stderr, p.dir+`/unlisted"`)
}

func TestASnapshotWithPythonInItStillShowsAWhiteout(t *testing.T) {
	p := newGroupTree(t, "mkdir __pycache__; mknod removed c 0 0")
	p.save().ok(t)
	assert.Equal(t, "character special file\n", p.launch("[ $TREECACHE_RANK != 0 ] || stat -c %F removed", "--ranks", "9").ok(t))
}

func TestASnapshotOutlivesTheDirectoriesAboveItsTree(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	env := top + "/scratch/me/env"
	shell(t, top, "mkdir -p "+env+"/bin; cp /bin/echo "+env+"/bin/tool")
	treecache(t, "snapshot", "save", env, "--out", top+"/env.snap").ok(t)
	shell(t, top, "rm -r scratch")
	assert.Equal(t, "env\nhello\n", runLocal(t, 1, "cd $TREECACHE_PREFIX"+top+"; ls scratch/me; scratch/me/env/bin/tool hello", "--snapshot", top+"/env.snap").ok(t))

	require.NoError(t, os.MkdirAll(env, 0o755))
	run := func(program string) result {
		return treecache(t, "run", "--cache-size", "64MiB", "--snapshot", top+"/env.snap", "--in-place", env, "--", env+"/bin/"+program, "hello")
	}
	assert.Equal(t, "hello\n", run("tool").ok(t))
	assert.Equal(t, 127, run("absent").code)
}

func TestSharedSavesOnRealNFS(t *testing.T) {
	//nolint:misspell // it is a command
	r := inGuest(t, `
save() { on n1 as-user treecache snapshot save "$@" 2>&1 | grep -Eo '^saved|mode 0...|whose ACL|not saved: [^eg].*' || true; }
# acl FILE access|default RIGHTS: the file's mode is 0755, and user 4343 has those rights.
acl() { python3 -c 'import os, struct, sys
rules = (1, 7, 0), (2, int(sys.argv[3]), 4343), (4, 5, 0), (16, 5, 0), (32, 5, 0)
os.setxattr(sys.argv[1], "system.posix_acl_" + sys.argv[2], b"\2\0\0\0" + b"".join(struct.pack("HHI", *r) for r in rules))' "$@"; }
cd /export; mkdir -p stack/licensed denying granting out; touch denying/f granting/f; chown -R scientist .
mount -t tmpfs -o mode=700,uid=4242 dataset stack/licensed
exportfs -i -o rw,no_subtree_check,crossmnt 10.1.0.0/24:/export
exportfs -i -o rw,no_subtree_check,fsid=7 10.1.0.0/24:/export/stack/licensed
acl denying/f access 0; acl granting/f access 4; acl out default 5

echo submount: $(save /nfs4/stack --out /nfs4/stack.snap --public)
for nfs in nfs3 nfs4; do
	echo $nfs: $(save /$nfs/denying --out /$nfs/out/$nfs --public), $(save /$nfs/granting --out /$nfs/out/$nfs --group project), \
		$(touch granting/f; sleep 4; save /$nfs/granting --out /$nfs/out/$nfs), $(setpriv --reuid 4343 --regid 4343 --clear-groups test -r out/$nfs || echo closed)
	on n2 as-user treecache snapshot prune --older-than 0s /$nfs/out/$nfs | cut -d' ' -f1
done`)
	assert.Equal(t, "submount: mode 0700\nnfs3: whose ACL, saved, saved, closed\nremoved\nnfs4: whose ACL, saved, saved, closed\nremoved\n", r.stdout)
}

// Saves that read storage's clock in the tree's top would each take the others for a change.
func TestASaveBesideItsTreeLeavesNoTraceInIt(t *testing.T) {
	t.Parallel()
	disk := t.TempDir()
	before := shell(t, disk, "mkdir tree out; touch tree/f; chmod 555 .; stat -c %z tree")
	t.Cleanup(func() { _ = os.Chmod(disk, 0o755) })
	top := exported(t, disk)
	treecache(t, "snapshot", "save", top+"/tree", "--out", top+"/out/tree.snap").ok(t)
	assert.Equal(t, before, shell(t, disk, "stat -c %z tree"))
}

func TestATreeThatAPurgeHasEmptiedDoesNotReplaceItsSnapshot(t *testing.T) {
	t.Parallel()
	p := newPackedTree(t)
	shell(t, p.dir, "mkdir sub; ln -s big link")
	p.save(t)
	before, err := filepath.EvalSymlinks(p.file)
	require.NoError(t, err)
	shell(t, p.dir, "find . -type f -delete")
	r := treecache(t, "snapshot", "save", p.dir, "--out", p.file)
	assert.Equal(t, 1, r.code)
	assert.Contains(t, r.stderr, "has no files")
	after, _ := filepath.EvalSymlinks(p.file)
	assert.Equal(t, before, after)
}
