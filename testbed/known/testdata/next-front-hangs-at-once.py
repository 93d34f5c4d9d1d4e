CONTROL = os.environ.get('CONTROL') == '1'
"""A read has waited 23 s for stalled storage when its front is killed, and the next front is frozen half a second after its start.
The read must still end within 30 s. CONTROL=1: the next front is left alone."""
def main():
    put('w/d/f', blob(1, 50000)); j = Job(1); m = j.m[0]
    ice = cgroup('unified', 'ice'); write(ice + '/cgroup.freeze', 1)
    j.standin('mode', 'stall'); read = m.begin('read', 'w/d/f'); time.sleep(23)
    try:
        old = set(m.signal(KILL, 'front')); new = until(lambda: set(m.pids('front')) - old, 5)
        assert new, 'no front followed'; time.sleep(.5)
        if not CONTROL: write(ice + '/cgroup.procs', new.pop())
        r = m.end(read)
    finally: write(ice + '/cgroup.freeze', 0); j.standin('mode', 'up')
    return r['slow'] <= 30, brief(r)
