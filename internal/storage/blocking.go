package storage

import (
	"runtime"
	"sync"
)

// BlockedCalls is enough calls at once for 2,000 a second that take 8 ms each.
const BlockedCalls = 16

// makeRoomToBlock gives the runtime a processor for each call that waits for
// storage. A goroutine keeps its processor through a system call, and the runtime
// may take 10 ms to notice and hand it on. With only as many processors as cores,
// a few calls would stop all else in the process, and leave storage idle.
var makeRoomToBlock = sync.OnceFunc(func() { runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), BlockedCalls)) })
