package scratch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/owned"
)

// SiteSocket is where a site installation's service listens. To connect is to ask for one's SiteBase.
// The service closes the connection when that exists, or first writes why it does not.
const SiteSocket = "/run/treecache/users.socket"

// SiteBase returns the base that a site installation makes for a user. No other user can make
// that name on any of the site's machines, even one who has seen a prefix.
func SiteBase(uid int) Base { return Base(fmt.Sprint(owned.SiteBases, "/", uid)) }

func ownSiteBase() Base { return SiteBase(os.Getuid()) }

// askSite has the installation make b, unless the job's prolog or an earlier launch has.
func (b Base) askSite() error {
	if owned.Private(string(b)) == nil {
		return nil
	}
	if err := cmp.Or(callSite(), owned.Private(string(b))); err != nil {
		return fmt.Errorf("the site installation has not made %q for your prefix (%s); "+
			"launch from outside any container, or have staff run `systemctl restart treecache-view` on this machine", b, err.Error())
	}
	return nil
}

func callSite() error {
	c, err := net.Dial("unix", SiteSocket)
	if err != nil {
		return err
	}
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(rpc.Patience)) // it fails only for a closed connection
	refusal, err := io.ReadAll(c)
	if len(refusal) > 0 {
		return errors.New(string(refusal))
	}
	return err
}
