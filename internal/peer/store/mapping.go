package store

import (
	"errors"
	"log/slog"
	"runtime/debug"

	"kestrel.example/treecache/internal/peer/space"
)

var errCutShort = errors.New("the cache file was cut short")

// trap makes a fault in the mapped table or index a panic, and not the end of
// the process. That is what touching them gives once somebody has truncated the
// file. Every exported method that does so starts with
//
//	defer r.untrap(trap(), ...)
func trap() (was bool) { return debug.SetPanicOnFault(true) }

// untrap undoes trap. After a fault it restores the file's length, and the method
// returns zero values, or failure in *err if err is not nil.
func (r *Reader) untrap(was bool, err *error, failure error) {
	debug.SetPanicOnFault(was)
	cause := recover()
	if cause == nil {
		return
	}
	if _, fault := cause.(interface{ Addr() uintptr }); !fault {
		panic(cause)
	}
	if err != nil {
		*err = failure
	}
	repair := r.restore()
	r.complain.Do(func() {
		slog.Warn("the cache file was cut short, and starts again", "file", r.file.Name(), "err", repair)
	})
}

// restore gives a file that may have been cut its length back, and room for what is mapped.
func (r *Reader) restore() error {
	return errors.Join(r.file.Truncate(r.size), space.Reserve(r.file, 0, r.dataAt))
}
