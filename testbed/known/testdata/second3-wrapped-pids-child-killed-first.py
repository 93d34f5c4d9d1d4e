"""A rank's script starts 40 workers after process IDs have wrapped, and waits for the first. The node's front is killed. The script must be killed, and run no further line.
The wrap is made by this private PID namespace's ns_last_pid. CONTROL=1: no wrap."""
def main(workers='40'):
    put('w/bin/x', 'x'); j = Job(1); m = j.m[0]; wrap = os.environ.get('CONTROL') != '1'; last = '/proc/sys/kernel/ns_last_pid'; write(last, 20000)
    write(f'{T}/pub/script', f'echo ready; read _; sleep 100 & first=$!; for i in $(seq {workers}); do sleep 100 & done; echo started; wait $first; echo went on')
    p = sp.Popen(m.cmd(f'PYTHONPATH={m.top}/w/bin', f'{T}/treecache', 'exec', '--dir', m.state, '--', 'sh', '-c', f'bash {T}/pub/script; true'), stdin=sp.PIPE, stdout=sp.PIPE, text=True); p.stdout.readline()
    if wrap: write(last, 3000)
    p.stdin.write('\n'); p.stdin.flush(); p.stdout.readline(); time.sleep(1); t = now(); os.kill(m.pids('front')[0], KILL); out = p.stdout.read()
    return 'went on' not in out, f'the script then said {out!r}; all were gone after {now() - t:.2f} s'
