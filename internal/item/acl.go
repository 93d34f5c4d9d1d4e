package item

import "encoding/binary"

// ACLAttribute is the extended attribute that holds a file's POSIX ACL.
const ACLAttribute = "system.posix_acl_access"

// An ACL is a POSIX access control list, in the order of its tags.
type ACL []ACLRule

// An ACLRule gives rights, which are R_OK, W_OK and X_OK, to those whom its tag and ID name.
type ACLRule struct {
	Tag, Rights uint16
	ID          uint32
}

// The tags, from linux/posix_acl.h.
const (
	ACLOwner uint16 = 1 << iota
	ACLUser
	ACLOwningGroup
	ACLGroup
	ACLMask
	ACLOthers
)

var aclVersion = [4]byte{2}

// DecodeACL returns the rules in the value of an ACLAttribute, which may be empty.
func DecodeACL(value []byte) ACL {
	value = value[min(len(value), len(aclVersion)):]
	acl := make(ACL, len(value)/binary.Size(ACLRule{}))
	_, _ = binary.Decode(value, binary.LittleEndian, acl) // it fits
	return acl
}

// Encode returns the value of the ACLAttribute.
func (acl ACL) Encode() []byte {
	value, _ := binary.Append(aclVersion[:], binary.LittleEndian, acl) // its fields have fixed sizes
	return value
}
