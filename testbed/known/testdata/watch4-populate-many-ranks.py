"""32 ranks run an execute-only program, and so are not dumpable. Each maps the same input with MAP_POPULATE while their node is cut off. Each call must end within 30 s.
usage: watch4-populate-many-ranks.py [RANKS [cut|changed]]     CONTROL=1: the program is readable."""
def main(n='32', how='cut'):
    f = put('w/in/big', blob(1, 64 * MB)); shutil.copy(os.path.realpath(PY), f'{T}/licensed'); os.chmod(f'{T}/licensed', 0o755 if os.environ.get('CONTROL') else 0o711); j = Job(3); m = j.m[2]
    code = f'''import mmap, os, sys
fd = os.open({m.top + "/w/in/big"!r}, os.O_RDONLY); print(flush=True); sys.stdin.readline()
mmap.mmap(fd, 4 << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE, prot=mmap.PROT_READ, offset=40 << 20); print("mapped")'''
    ps = [sp.Popen(m.rank(f'{T}/licensed', '-S', '-c', code), stdin=sp.PIPE, stdout=sp.PIPE, text=True) for _ in range(int(n))]
    for p in ps: assert p.stdout.readline() == '\n'
    if how == 'cut': j.cut('c', [(2, 0), (0, 2), (2, 1), (1, 2)])
    else: os.pwrite(os.open(f, os.O_WRONLY), b'x', 0); time.sleep(4)
    t = now(); [p.stdin.close() for p in ps]; ended = {}
    while len(ended) < len(ps) and now() < t + 90: time.sleep(.1); [ended.setdefault(p.pid, round(now() - t)) for p in ps if p.poll() is not None]
    return len(ended) == len(ps) and max(ended.values()) < 30, f'{len(ps) - len(ended)} of {n} calls have not ended after {now() - t:.0f} s; the others ended after {sorted(set(ended.values()))} s'
