"""M12: a node's mount process hangs, and a few seconds later its cache process does. Both should be replaced while ranks wait.
CONTROL=1: only the mount process hangs."""
def main(delay='6'):
    put('w/a', 'a'); put('w/d/b', 'b'); j = Job(3); m = j.m[(j.roles()[0] + 1) % 3]; assert 'err' not in m.ask('read', 'w/a')
    g = cgroup('unified', 'hung'); write(g + '/cgroup.freeze', 1); cache = m.pids('cache')[0]
    front = m.pids('front')[0]; write(g + '/cgroup.procs', front); t = now()
    time.sleep(float(delay))
    if not os.environ.get('CONTROL'): write(g + '/cgroup.procs', cache)
    until(lambda: front not in m.pids('front')); say('replaced after', now() - t)
    until(lambda: m.sup.poll() is not None, 32); got = m.ask('read', 'w/d/b'); print(open(f'{T}/rec/node{m.i}.log').read())
    return 'err' not in got, f'afterwards a read gave {brief(got)}; the node\'s exit status is {m.sup.poll()}'
