package procfs

import (
	"os"
	"slices"
	"strconv"
)

// All returns the IDs of the machine's processes, in rising order.
func All() []int {
	pids := numbersIn("/proc")
	slices.Sort(pids)
	return pids
}

// Others is All without this process.
func Others() []int {
	own := os.Getpid()
	return slices.DeleteFunc(All(), func(pid int) bool { return pid == own })
}

// Threads returns the IDs of a process's threads.
func Threads(pid int) []int { return numbersIn(Path(pid, "task")) }

func numbersIn(dir string) (numbers []int) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if n, err := strconv.Atoi(entry.Name()); err == nil {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// UsersOtherThreads counts the threads of this user's other processes.
func UsersOtherThreads() (threads int) {
	for _, pid := range Others() {
		if s := StatusOf(pid); s.Number("Uid") == os.Getuid() {
			threads += max(s.Number("Threads"), 0)
		}
	}
	return threads
}
