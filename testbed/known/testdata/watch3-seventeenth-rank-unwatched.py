"""Promise 4 when all of a node's cache processes are killed together. A rank has a worker in a session of its own, which must not run other code.
The rank began while 16 other tasks of a farm ran, which have since ended. CONTROL=1: only 15 did."""
def main():
    modules(); j = Job(3, extra=['--software', f'{T}/shared/w', '--no-remember']); m = j.m[2]; m.agent.stdin.close(); m.agent.wait(); time.sleep(1)
    def task(*a):
        p = sp.Popen(['sh', '-c', '"$@"; exit', 'sh', *m.rank(*a)], stdin=sp.PIPE, stdout=sp.PIPE, text=True, start_new_session=True); p.stdout.readline(); return p
    farm = [task('sh', '-c', 'echo; cat') for _ in range(15 if os.environ.get('CONTROL') else 16)]
    code = f'import sys; sys.path[:] = [{m.top + "/w/py/first"!r}, "{T}/store/w/py/second"]; print(flush=True); sys.stdin.readline(); import pick; print(pick.V)'
    p = task('sh', '-c', 'setsid -w "$@"; exit', 'sh', PY, '-BS', '-c', code)
    for f in farm: f.communicate()
    time.sleep(1); m.signal(KILL); time.sleep(3); out = p.communicate('\n', timeout=40)[0].strip(); return 'WRONG' not in out, f'the rank exits {p.returncode}; its worker printed {out!r}'
