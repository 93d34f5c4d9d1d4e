package fuse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

func TestRightsThatNoACLCanShowOpenAFileToNobodyElse(t *testing.T) {
	e := item.Entry{Mode: unix.S_IFREG | 0o600, UID: user + 1, Granted: unix.R_OK}
	shown := fileSystemOf(emptyDir{}).attr(e)
	assert.Equal(t, e.Mode, shown.Mode)
	assert.Equal(t, user, shown.Uid)
	assert.Nil(t, aclOf(e))
}

func TestRightsThatAnACLWithholdsAreShownToTheKernel(t *testing.T) {
	e := item.Entry{Mode: unix.S_IFREG | 0o755, UID: user + 1, Withheld: unix.X_OK}
	assert.Contains(t, item.DecodeACL(aclOf(e)), item.ACL{{Tag: item.ACLUser, Rights: unix.R_OK, ID: user}}[0])
}

func TestADenialThatHungStorageCannotConfirmIsNotBelieved(t *testing.T) {
	fs := fileSystemOf(emptyDir{})
	fs.Withholds = func(file string) bool {
		if file == "/hung" {
			<-t.Context().Done()
		}
		return false
	}
	assert.True(t, fs.withholds("/hung", 0))
	assert.False(t, fs.withholds("/denied", time.Hour))
}
