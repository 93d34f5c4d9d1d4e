"""/proc is mounted with hidepid=2. A process that is not dumpable maps a changed file with MAP_POPULATE. The call must end within 30 s.
CONTROL=1: no hidepid."""
def main():
    if not os.environ.get('CONTROL'): sh('mount', '-t', 'proc', '-o', 'hidepid=2', 'proc', '/proc')  # of this private PID and mount namespace
    f = put('w/in/big', blob(1, 64 * MB)); j = Job(1); m = j.m[0]
    code = f'''import ctypes, mmap, os, sys
fd = os.open({m.top + "/w/in/big"!r}, os.O_RDONLY); ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)
print(flush=True); sys.stdin.readline()
mmap.mmap(fd, 4 << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE, prot=mmap.PROT_READ, offset=40 << 20); print("mapped")'''
    p = sp.Popen(m.rank(PY, '-c', code), stdin=sp.PIPE, stdout=sp.PIPE, text=True); assert p.stdout.readline() == '\n'
    os.pwrite(os.open(f, os.O_WRONLY), b'x', 0); time.sleep(4); t = now()
    try: out = p.communicate('\n', timeout=60)[0]; return now() - t < 30, f'the call ended after {now() - t:.0f} s, status {p.returncode} {out!r}'
    except sp.TimeoutExpired: return False, 'the call has not ended after 60 s'
