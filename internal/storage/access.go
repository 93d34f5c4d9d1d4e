package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// A user is who the job runs as.
type user struct {
	uid    int
	groups []int
}

func currentUser() user {
	groups, _ := os.Getgroups() // cannot fail on Linux
	return user{os.Geteuid(), append(groups, os.Getegid())}
}

// shift returns the position of the mode bits that the kernel applies to u.
func (u user) shift(e item.Entry) uint32 {
	switch {
	case int(e.UID) == u.uid:
		return 6
	case slices.Contains(u.groups, int(e.GID)):
		return 3
	}
	return 0
}

// may reports whether e's mode, as its ACL amends it, gives u a right: R_OK or X_OK.
func (u user) may(e item.Entry, right uint32) bool {
	return u.uid == 0 || (e.Mode>>u.shift(e)|uint32(e.Granted))&^uint32(e.Withheld)&right != 0
}

// mayByACL is may for a file that has a POSIX ACL.
func (u user) mayByACL(e item.Entry, acl item.ACL, right uint32) bool {
	var inGroup, byGroup bool
	withinMask := e.Mode>>3&right != 0
	for _, rule := range acl {
		gives := uint32(rule.Rights)&right != 0
		switch {
		case rule.Tag == item.ACLOwner && int(e.UID) == u.uid, rule.Tag == item.ACLOthers && !inGroup:
			return gives
		case rule.Tag == item.ACLUser && int(rule.ID) == u.uid:
			return gives && withinMask
		case rule.Tag == item.ACLOwningGroup && slices.Contains(u.groups, int(e.GID)),
			rule.Tag == item.ACLGroup && slices.Contains(u.groups, int(rule.ID)):
			inGroup, byGroup = true, byGroup || gives
		}
	}
	return byGroup && withinMask
}

// granted returns the Granted of h, whose entry is e. Storage is asked only about rights that the mode denies.
func (c *call) granted(h *handle, e item.Entry) (uint8, error) {
	var byMode, beyond uint32
	for _, right := range []uint32{unix.R_OK, unix.X_OK} {
		if c.user.may(e, right) {
			byMode |= right
			continue
		}
		if !e.IsDir() && (!e.IsFile() || right == unix.X_OK && (e.Mode&0o111 == 0 || h.mount.noExec)) {
			continue
		}
		switch allowed, err := c.access(h, right); {
		case err != nil:
			return 0, err
		case allowed:
			beyond |= right
		default:
			if err := c.denial(h.path, h, e, right); !item.IsRefusal(err) {
				return 0, err
			}
		}
	}
	if beyond == 0 {
		return 0, nil
	}
	return uint8(byMode | beyond), nil
}

// withhold takes from e, the entry of h, the rights that its mode gives and its ACL denies. Storage has shown that it gives those in used.
func (c *call) withhold(h *handle, e item.Entry, used uint32) (item.Entry, error) {
	// The kernel consults no ACL for an owner, or if the group has no bits.
	if c.user.uid == 0 || int(e.UID) == c.user.uid || e.Mode&0o070 == 0 || !e.IsDir() && !e.IsFile() {
		return e, nil
	}
	if e.IsFile() && h.mount.noExec {
		used |= unix.X_OK // that is no ACL's doing
	}
	var byMode, byACL uint32
	for _, right := range []uint32{unix.R_OK, unix.X_OK} {
		if !c.user.may(e, right) {
			byMode |= right
			continue
		}
		if right&used != 0 || !h.mayHaveACL() {
			continue
		}
		allowed, err := c.access(h, right)
		if err == nil && !allowed {
			err = c.denial(h.path, h, e, right)
		}
		if item.IsRefusal(err) {
			byACL |= right
		} else if err != nil && !errors.Is(err, errUnexplained) { // that is left to whoever uses the right
			return e, err
		}
	}
	if byACL != 0 {
		e.Granted, e.Withheld = e.Granted&^uint8(byACL), uint8(byMode|byACL)
	}
	return e, nil
}

// access asks storage whether the user has a right to h.
func (c *call) access(h *handle, right uint32) (allowed bool, _ error) {
	if err := c.spend(); err != nil {
		return false, err
	}
	err := unix.Access(h.procPath(), right)
	if err != nil && !isDenial(err) {
		return false, c.failed("check access to", h, err)
	}
	return err == nil, nil
}

func (m *mount) aclAttribute() string {
	if m.traits().NFS4ACLs {
		return "system.nfs4_acl"
	}
	return item.ACLAttribute
}

// mayHaveACL reports whether h's file system has ACLs. It asks once.
func (h *handle) mayHaveACL() bool {
	if known := h.mount.hasACLs.Load(); known != nil {
		return *known
	}
	_, err := unix.Getxattr(h.procPath(), h.mount.aclAttribute(), nil)
	has := !errors.Is(err, unix.EOPNOTSUPP)
	h.mount.hasACLs.Store(&has)
	return has
}

var errUnexplained = errors.New("its permissions allow it; the server may not know the user's groups or credentials")

// denial returns the error for name, given that storage has denied a right to h, whose entry is e.
// That is a refusal only if h's permissions say so too. A server also denies while it cannot
// look up the user's groups, or a ticket is being renewed, and a virus scanner may. Such a failure passes.
func (c *call) denial(name string, h *handle, e item.Entry, right uint32) error {
	u := c.user
	if u.uid == 0 {
		u = user{uid: -1} // a server may take root for nobody
	}
	allowed := u.may(e, right)
	if !allowed && e.Mode>>3&right == 0 { // the group's bits bound a POSIX ACL
		return denied(name)
	}
	attribute := h.mount.aclAttribute()
	if err := c.spend(); err != nil {
		return err
	}
	const longestValue = 64 << 10
	value := make([]byte, longestValue)
	switch n, err := unix.Getxattr(h.procPath(), attribute, value); {
	case err == nil && attribute == item.ACLAttribute:
		allowed = u.mayByACL(e, item.DecodeACL(value[:n]), right)
	case err == nil:
		allowed = u.mayByNFS4ACL(e, value[:n], right)
	case !isDenial(err) && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.EOPNOTSUPP):
		return c.failed("read the ACL of", h, err)
	}
	if !allowed {
		return denied(name)
	}
	return fmt.Errorf("storage denies the job's user access to %q, though %w", h.path, errUnexplained)
}

// mayByNFS4ACL reports whether an NFS 4 ACL (RFC 7530, section 6.2.1) is sure to give u a right. Only the
// server knows whom a name means, so a rule for one may deny u, but is not taken to allow.
func (u user) mayByNFS4ACL(e item.Entry, acl []byte, right uint32) bool {
	const countSize, ruleSize, allow, deny, inheritOnly, ofGroup, readData, execute = 4, 16, 0, 1, 0x8, 0x40, 0x1, 0x20
	wanted := map[uint32]uint32{unix.R_OK: readData, unix.X_OK: execute}[right]
	for acl = acl[min(len(acl), countSize):]; len(acl) >= ruleSize; {
		word := func(i int) uint32 { return binary.BigEndian.Uint32(acl[4*i:]) }
		kind, flags, rights, who := word(0), word(1), word(2), string(acl[ruleSize:min(len(acl), ruleSize+int(word(3)))])
		acl = acl[min(len(acl), ruleSize+(len(who)+3)&^3):]
		var applies bool
		switch id, err := strconv.Atoi(who); {
		case who == "OWNER@":
			applies = int(e.UID) == u.uid
		case who == "GROUP@":
			applies = slices.Contains(u.groups, int(e.GID))
		case err != nil:
			applies = who == "EVERYONE@" || kind == deny
		case flags&ofGroup != 0:
			applies = slices.Contains(u.groups, id)
		default:
			applies = id == u.uid
		}
		if applies && kind <= deny && flags&inheritOnly == 0 && rights&wanted != 0 {
			return kind == allow
		}
	}
	return false
}
