package mount

import (
	"path"
	"strings"

	"kestrel.example/treecache/internal/item"
)

// target returns a symlink's target as ranks see it. An absolute link into
// shared storage gains the prefix, or ranks would follow it out of the cache.
func (o Options) target(link item.Entry) string {
	if !link.Shared {
		return link.Target
	}
	clean := path.Clean(link.Target) + "/"
	for _, dir := range o.InPlace {
		if strings.HasPrefix(clean, dir+"/") {
			return link.Target
		}
	}
	return o.Dir + link.Target
}
