package owned

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The fields of a line of /etc/passwd or /etc/group.
const (
	nameField, idField    = 0, 2
	gidField, memberField = 3, 3
	homeField             = 5
)

// isOwnGroup reports whether gid is a user's private group, which is what systems with a umask of 002 give each user.
func isOwnGroup(uid, gid int) bool {
	if isRoot(uid) && uid == gid {
		return true
	}
	local, _ := os.ReadFile("/etc/passwd") // then nobody is local
	return isPrivateGroup(getent("passwd", uid), getent("group", gid), string(local))
}

// isPrivateGroup takes the entries of a user and a group, and the machine's own users. A directory service need
// not list those whose primary group it is, so one of its groups must also have the user's number.
func isPrivateGroup(user, group []string, localUsers string) bool {
	if len(user) <= gidField || len(group) <= memberField || user[nameField] != group[nameField] || user[gidField] != group[idField] {
		return false
	}
	members, isLocal := strings.Split(group[memberField], ","), false
	for line := range strings.Lines(localUsers) {
		if entry := strings.Split(line, ":"); len(entry) > gidField && entry[gidField] == group[idField] {
			members, isLocal = append(members, entry[nameField]), true
		}
	}
	isOther := func(name string) bool { return name != "" && name != user[nameField] }
	return !slices.ContainsFunc(members, isOther) && (isLocal || user[idField] == group[idField])
}

// getent returns the fields of an entry, or none.
func getent(database string, id int) []string {
	return strings.Split(ask("/usr/bin/getent", database, strconv.Itoa(id)), ":")
}

// ask returns what a program says of users or groups, if anything. A static program cannot ask a directory service itself.
func ask(program string, args ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	c := exec.CommandContext(ctx, program, args...)
	c.Env = []string{} // a rank's would have it search shared storage for libraries
	answer, _ := c.Output()
	return strings.TrimSpace(string(answer))
}
