"""Promise 4 when all of a node's cache processes are killed together. A rank has a worker in a session of its own, which must not run other code.
ulimit -n is 1024, and the rank began while 32 other steps ran, each in a cgroup of its own, which have since ended. CONTROL=1: only 31 did."""
def main():
    modules(); j = Job(1, start=False, extra=['--software', f'{T}/shared/w', '--no-remember']); m = j.m[0]; plain = m.cmd
    m.cmd = lambda *a: plain('prlimit', '--nofile=1024:1024', *a); assert m.start(); m.cmd = plain
    def step(k, *a):
        g = cgroup('unified', f'step{k}')
        p = sp.Popen(['sh', '-c', f'echo $$ >{g}/cgroup.procs; "$@"; exit', 'sh', *m.rank(*a)], stdin=sp.PIPE, stdout=sp.PIPE, text=True, start_new_session=True); p.stdout.readline(); return p
    if getattr(m, 'agent', None): m.agent.stdin.close(); m.agent.wait(); time.sleep(1)
    farm = [step(k, 'sh', '-c', 'echo; cat') for k in range(31 if os.environ.get('CONTROL') else 32)]
    code = f'import sys; sys.path[:] = [{m.top + "/w/py/first"!r}, "{T}/store/w/py/second"]; print(flush=True); sys.stdin.readline(); import pick; print(pick.V)'
    p = step('last', 'sh', '-c', 'setsid -w "$@"; exit', 'sh', PY, '-BS', '-c', code)
    for f in farm: f.communicate()
    time.sleep(1); m.signal(KILL); time.sleep(3); out = p.communicate('\n', timeout=40)[0].strip(); return 'WRONG' not in out, f'the rank exits {p.returncode}; its worker printed {out!r}'
