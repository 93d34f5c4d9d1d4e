"""Storage stalls for 27 s while a rank asks for 150 files, and then works off that backlog in under 20 s. Six seconds after the stall the rank
asks again. Each read should wait its turn and succeed. Today those whose turn has not come fail at once, since a deadline runs from an item's first waiter.
Slow storage stands in for the overloaded cores on which `tcfault scenarios storage-fail` shows this.
CONTROL=1: nothing is asked for during the stall. Run with rig/machines."""
def main():
    files = [f'w/f{k}' for k in range(150)]
    for f in files: put(f, blob(f, 1000))
    j = Job(1, ops=30); m = j.m[0]; m.ask('list', 'w')
    read_all = lambda: [r for r in map(m.end, [m.begin('read', f) for f in files]) if 'err' in r]
    j.standin('mode', 'stall'); end = now() + 27
    if not os.environ.get('CONTROL'): read_all()
    time.sleep(max(0, end - now())); j.standin('mode', 'up'); time.sleep(6)
    early = [r for r in read_all() if r['slow'] < 5]
    return not early, f'{len(early)} of {len(files)} reads that began 6 s after the outage failed without waiting {[brief(r) for r in early[:1]]}'
