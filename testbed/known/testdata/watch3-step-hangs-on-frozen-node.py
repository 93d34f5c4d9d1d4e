"""Promise 3 when the freezer holds all of a node's processes between two steps. The next rank must have data or an error in 30 s.
usage: watch3-step-hangs-on-frozen-node.py     CONTROL=1: an earlier rank is still running, and so has a watcher."""
def main():
    put('w/d/e/f', 'data'); j = Job(3); m = j.m[2]; g = cgroup('unified', 'part')
    if not os.environ.get('CONTROL'): m.agent.stdin.close(); m.agent.wait(); time.sleep(1)
    for p in m.pids(): write(g + '/cgroup.procs', p)
    write(g + '/cgroup.freeze', 1); t = now(); p = sp.Popen(m.rank('cat', m.top + '/w/d/e/f'), stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    try: out = p.communicate(timeout=60)[0].strip()
    except sp.TimeoutExpired: out = 'no answer'
    took = now() - t; write(g + '/cgroup.freeze', 0); return took < 30, f'after {took:.0f} s: {out}'
