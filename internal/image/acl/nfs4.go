package acl

import (
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// An NFS 4 ACL is as RFC 7530 has it in section 6.2.1, in XDR.
const (
	nfs4Attribute = "system.nfs4_acl"

	allow, deny       = 0, 1
	inheritOnly       = 0x8
	readData, execute = 0x1, 0x20

	owner, group, everyone = "OWNER@", "GROUP@", "EVERYONE@"
)

type ruleHead struct{ Type, Flags, Rights, WhoLength uint32 }

type rule struct {
	ruleHead
	who string
}

func (r rule) named() bool { return r.who != owner && r.who != group && r.who != everyone }

func padding(length uint32) uint32 { return -length % 4 }

func decodeNFS4(value []byte) (rules []rule, _ error) {
	for value = value[min(len(value), 4):]; len(value) > 0; {
		var r rule
		n, err := binary.Decode(value, binary.BigEndian, &r.ruleHead)
		value = value[n:]
		if err != nil || uint64(r.WhoLength)+uint64(padding(r.WhoLength)) > uint64(len(value)) {
			return nil, errors.New("it is cut short")
		}
		r.who, value = string(value[:r.WhoLength]), value[r.WhoLength+padding(r.WhoLength):]
		rules = append(rules, r)
	}
	return rules, nil
}

func encodeNFS4(rules []rule) []byte {
	value := binary.BigEndian.AppendUint32(nil, uint32(len(rules)))
	for _, r := range rules {
		value, _ = binary.Append(value, binary.BigEndian, r.ruleHead) // its fields have fixed sizes
		value = append(append(value, r.who...), make([]byte, padding(r.WhoLength))...)
	}
	return value
}

// surelyAllowed returns which of R_OK and X_OK rules give to all who are each of who. The first rule
// that mentions a right decides it. Only the server knows whom a name means, so any denial by name counts.
func surelyAllowed(rules []rule, who ...string) (rights uint32) {
	var allowed, denied uint32
	for _, r := range rules {
		switch applies := slices.Contains(who, r.who); {
		case r.Flags&inheritOnly != 0:
		case r.Type == allow && applies:
			allowed |= r.Rights &^ denied
		case r.Type == deny && (applies || r.named()):
			denied |= r.Rights
		}
	}
	if allowed&readData != 0 {
		rights |= unix.R_OK
	}
	if allowed&execute != 0 {
		rights |= unix.X_OK
	}
	return rights
}
