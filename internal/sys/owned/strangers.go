package owned

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// NoStrangers returns an error if the way to path has a name that anybody could have made, as in /tmp, and that a stranger
// has made. That is a user who shares no group with this one. It is for what colleagues may share.
func NoStrangers(path string) error {
	file, err := os.Stat(path)
	if err != nil {
		return err
	}
	_, err = traverse(path, func(n, in name) error {
		const public = fs.ModeSticky | 0o002
		isGiven := func(f fs.FileInfo) bool { return in.Mode()&fs.ModeSetgid == 0 || group(f) != group(in) } // and not inherited
		switch {
		case in.Mode()&public != public, n.isRoots(in), owner(n) == owner(in) && !isRoot(owner(in)):
		case hasUsersGroup(n) && isGiven(n), hasUsersGroup(file) && isGiven(file):
		case isUsersIn(in.path, n), isColleague(owner(n)):
		default:
			return foreign(fmt.Sprintf("%q belongs to another user (%d), who is in none of your groups, and anybody could have made that name", n.path, owner(n)))
		}
		return nil
	})
	return err
}

func group(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Gid) }

// hasUsersGroup reports whether a file has one of the user's groups, which only a member can give it.
// That shows a colleague on machines that cannot look other users up.
func hasUsersGroup(file fs.FileInfo) bool { return slices.Contains(usersGroups(), group(file)) }

// usersGroups leaves out the number by which a user namespace shows all the groups that it does not map.
func usersGroups() []int {
	groups, _ := os.Getgroups() // cannot fail on Linux
	proc, err := os.Stat("/proc")
	return append(slices.DeleteFunc(groups, func(gid int) bool { return err == nil && gid == group(proc) }), os.Getegid())
}

func isColleague(uid int) bool {
	theirs := strings.Fields(ask("/usr/bin/id", "-G", strconv.Itoa(uid)))
	return slices.ContainsFunc(usersGroups(), func(gid int) bool { return slices.Contains(theirs, strconv.Itoa(gid)) })
}
