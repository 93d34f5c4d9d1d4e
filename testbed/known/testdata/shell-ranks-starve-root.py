"""480 ranks are shell scripts, which work in a directory on storage that serves 20 operations a second. Each reads a file by the prefix, and must get it.
usage: shell-ranks-starve-root.py [nested]     CONTROL=1: they have no PWD, which each shell walks to as it starts. nested: each starts a second shell."""
def main(nested=''):
    put('p/q/r/s/t/u/job', ''); [put(f'w/d{k}/f', 'data') for k in range(8)]; j = Job(4, ops=20); t = now(); log = f'{T}/pub/reads'; write(log, ''); os.chmod(log, 0o666)
    unset = '-u PWD' if os.environ.get('CONTROL') else ''; shell = '''sh -c 'sh -c "$0"; exit' ''' if nested else 'sh -c'
    for m in j.m:
        rank = f'{T}/treecache exec --dir {m.state} -- {shell} "cat {m.top}/w/d$((i % 8))/f; echo"'
        sp.Popen(m.cmd('sh', '-c', f'cd {T}/shared/p/q/r/s/t/u; sleep 4; for i in $(seq 120); do env {unset} {rank} >>{log} 2>&1 & done; wait'))
    count = lambda text: open(log).read().count(text); until(lambda: count('data') == 480 or count('error'), 140); time.sleep(2)
    return not count('error'), f'after {now() - t:.0f} s, {count("data")} of 480 ranks have their data, and {count("error")} an error'
