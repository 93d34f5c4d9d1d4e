package mountns

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// unmappedGroup is how a user namespace shows each group but the user's own.
const unmappedGroup = 65534

// failUnmappedChown makes this thread's fchown to such a group give EACCES. cp -p passes over
// the kernel's own EINVAL, and goes on to open the copy to the wrong group.
func failUnmappedChown() error {
	const (
		load, ifEqual, answer = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
		numberAt, groupAt     = 0, 16 + 2*8
	)
	filter := []unix.SockFilter{
		{Code: load, K: numberAt}, {Code: ifEqual, K: unix.SYS_FCHOWN, Jf: 3},
		{Code: load, K: groupAt}, {Code: ifEqual, K: unmappedGroup, Jf: 1},
		{Code: answer, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EACCES)}, {Code: answer, K: unix.SECCOMP_RET_ALLOW},
	}
	runtime.LockOSThread() // which then becomes the rank
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}
