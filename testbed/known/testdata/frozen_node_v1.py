"""Promise 3 while the freezer of cgroup v1 holds all of a node's processes for 45 s, and its rank runs on.
usage: frozen_node_v1.py     CONTROL=1: the machine has fusectl mounted, as under systemd."""
def main():
    if os.environ.get('CONTROL') and not os.path.ismount('/sys/fs/fuse/connections'): sh('mount', '-t', 'fusectl', 'none', '/sys/fs/fuse/connections')
    put('w/d/e/f', blob(1, 50000)); j = Job(4); m = j.m[3]; f = j.fault('freeze-all', [3]); g = cgroup('freezer', 'part')
    for p in m.pids(): write(g + '/cgroup.procs', p)
    write(g + '/freezer.state', 'FROZEN'); r = m.ask('read', 'w/d/e/f', wait=45); write(g + '/freezer.state', 'THAWED'); j.done(f); bad, line = j.check()
    return not bad, f'the read: {brief(r)}; {line}'
