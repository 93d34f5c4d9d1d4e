"""The freezer takes a node's processes while a step's 32 ranks are starting. Each must have data or an error within 30 s.
A first freeze of 1 s gathers the ranks, and the second comes as soon as one has made its watcher's socket. If the watcher started even so, it tries again.
CONTROL=1: the first freeze does not end."""
def main():
    put('w/d/f', 'data\n'); j = Job(1); m = j.m[0]; g = cgroup('unified', 'part'); m.agent.stdin.close(); m.agent.wait(); control = os.environ.get('CONTROL')
    for p in m.pids(): write(g + '/cgroup.procs', p)
    named = lambda: '@treecache-watcher' in open(f'/proc/{m.client.pid}/net/unix').read(); freeze = os.open(g + '/cgroup.freeze', os.O_WRONLY)
    running = lambda word: sp.run(['pgrep', '-fc', word], capture_output=True, text=True).stdout.strip()  # in this private PID namespace
    for attempt in range(1, 30):
        until(lambda: not named()); os.write(freeze, b'1')
        p = sp.Popen(m.cmd('sh', '-c', f'for i in $(seq 32); do {T}/treecache exec --dir {m.state} -- cat {m.top}/w/d/f >/dev/null 2>&1 & done; wait')); time.sleep(1); t = now()
        if not control:
            os.write(freeze, b'0')
            while not named() and now() < t + 5: pass
            os.write(freeze, b'1'); t = now(); time.sleep(1)
        if running('watcher-process') == '0' and p.poll() is None: break
        os.write(freeze, b'0'); p.wait()
    else: raise RuntimeError('the freeze always came too late')
    until(lambda: p.poll() is not None, 60); took = now() - t; left = running(f'^{T}/treecache exec'); os.write(freeze, b'0')
    return took < 30, f'after {took:.0f} s, {left} of 32 ranks still wait (attempt {attempt})'
