#!/bin/bash
# A rank reads with O_DIRECT while its node's mount process is killed, just as the kernel moves its RAM into huge pages.
# The rank must only wait. If it does get EIO, the job must not exit 0.
# Run as root. CONTROL=1: the same kills, but no RAM is moved. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
TC=${TREECACHE:-${BIN:?set BIN or TREECACHE}/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout -s KILL 115 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0"
d=$(mktemp -d) && cd "$d" || exit 2
trap 'cd /; rm -rf "$d"' EXIT
export HOME=$d
ip link set lo up && head -c 8M /dev/zero | tr '\0' y >input || exit 2
cat >rank.py <<'END'
import mmap, os, sys, threading
def read():
    fd, buf = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, 1 << 20)
    while not os.path.exists('end'):
        for at in range(8):
            try: os.preadv(fd, [buf], at << 20)
            except OSError as e: print('the rank got:', e, flush=True); open('end', 'w').close()  # and goes on, as with a bad sample
threads = [threading.Thread(target=read) for _ in range(4)]
[t.start() for t in threads]; open('begun', 'w').close(); [t.join() for t in threads]
END
cat >fault.py <<'END'
import ctypes, os, random, signal, subprocess, threading, time
libc, kills, end, HUGE = ctypes.CDLL(None), 0, time.time() + (40 if os.environ.get('CONTROL') else 95), 2 << 20
def collapse(fd, blocks):  # process_madvise(MADV_COLLAPSE) does at once what khugepaged does at any time
    for at in blocks: libc.syscall(440, fd, (ctypes.c_ulong * 2)(at, HUGE), ctypes.c_ulong(1), 25, 0)
def buffers(pid):  # the blocks of its RAM in which it builds replies, found by reading only
    with open(f'/proc/{pid}/mem', 'rb', 0) as memory:
        for words in map(str.split, open(f'/proc/{pid}/maps').readlines()):
            low, high = (int(x, 16) for x in words[0].split('-'))
            if words[1] == 'rw-p' and words[4] == '0' and high - low < 1 << 28:
                for at in range(-low % HUGE + low, high - HUGE + 1, HUGE):
                    if any(os.pread(memory.fileno(), 8, at + k * HUGE // 4) == b'y' * 8 for k in range(4)): yield at
while time.time() < end and not os.path.exists('end'):
    time.sleep(.7)
    # This script has its own process IDs.
    for pid in map(int, subprocess.run(['pgrep', '-f', '^treecache (front|mount)-process'], capture_output=True).stdout.split()):
        if not os.path.exists('begun'): break
        fd, blocks = os.pidfd_open(pid), list(buffers(pid))
        if not os.environ.get('CONTROL'): threading.Thread(target=collapse, args=(fd, blocks)).start()
        time.sleep(random.uniform(0, .0005 * len(blocks))); signal.pidfd_send_signal(fd, signal.SIGKILL); kills += 1
open('end', 'w').close(); print('kills:', kills)
END
sleep .2
python3 fault.py & fault=$!
"$TC" local --nodes 1 --cache-size 128MiB --no-remember --no-find -- python3 rank.py "{treecache}$d/input" >out 2>log
status=$?
touch end; wait $fault
cat out; tail -n 4 log; echo "exit status $status"
[ -e begun ] || exit 2
grep -q 'the rank got' out && [ $status = 0 ] && exit 1
exit 0
