package storage

import "kestrel.example/treecache/internal/item"

// IsPlaceholder reports whether e only stands for the directory at name, whose own attributes
// were not read: it is not served, or is not mounted until it is used.
func IsPlaceholder(name string, e item.Entry) bool { return isWaypoint(name, e) }
