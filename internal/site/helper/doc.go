// Package helper is all that a centre's installation runs as root, with the messages, the trap and the
// watch that it shares with the user's side in package rpc.
//
// Outside jobs, the prefix shows storage (view.go). For a job that has its nodes to itself, the
// scheduler's prolog starts a site helper on each (prolog.go), which keeps one rule: a call on the prefix
// is answered by the job's mount process, or the job is cancelled before the call returns. The epilog removes
// all that the site helper made, whether or not it still lives (epilog.go).
//
// Root reads no storage, walks a user's path only as that user, and opens no network socket. Its only input from
// a user is the few requests in requests.go, on a socket that only the job's user can open. No mount
// has allow_other, so the kernel keeps every other user out.
package helper
