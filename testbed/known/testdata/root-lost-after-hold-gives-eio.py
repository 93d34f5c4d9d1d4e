"""Eight nodes with links of 80 Mbit/s are held for 176 MiB of input, which takes under a quarter of their caches. Each node's 112 readers then read it
in an order of their own, and the root node crashes 2 s later. The others should only wait, but get EIO. CONTROL=1: no node crashes.
Run with rig/machines. Needs tc."""
os.environ.setdefault('PC_LIMIT', '115')
READERS, FILES = 112, 11
RANK = f'''
import os, random, sys, threading, time
threading.stack_size(1 << 18)
parts = [(f, k) for f in range({FILES}) for k in range(16)]; random.Random(sys.argv[2]).shuffle(parts); errors, times = [], []
def load(first):
    for f, k in parts[first::{READERS}]:
        began = time.time()
        try: assert len(os.pread(os.open(f'{{sys.argv[1]}}/{{f}}.bin', os.O_RDONLY), 1 << 20, k << 20)) == 1 << 20
        except (OSError, AssertionError) as e: errors.append(e)
        times.append(time.time() - began)
threads = [threading.Thread(target=load, args=(k,)) for k in range({READERS})]
[t.start() for t in threads]; [t.join() for t in threads]; print(len(errors), round(max(times)))
'''
def main():
    for k in range(FILES): put(f'w/in/{k}.bin', blob(k, 16 * MB))
    write(f'{T}/pub/rank.py', RANK); time.sleep(.2); Job.photograph = lambda j: None
    j = Job(8, cache=96, paths=['w/in'], extra=['--no-remember', '--ranks', 128], start=False)
    for m in j.m:
        for tc, device in (['tc'], f'pc{m.i}'), (['tc', '-n', f'pc{m.i}'], 'eth0'):
            sh(*tc, 'qdisc', 'add', 'dev', device, 'root', 'tbf', 'rate', '80mbit', 'burst', '256k', 'latency', '50ms')
    assert all(each(Machine.start, j.m)), 'nodes did not become ready'
    root = j.m[j.roles()[0]]
    if os.environ.get('CONTROL') != '1': threading.Timer(2, root.signal, [KILL]).start()
    got = each(lambda m: shell(m, f'{PY} {T}/pub/rank.py {m.top}/w/in {m.i}', 'TREECACHE_PLAIN_ERRORS=1')[1].split()[-2:], [m for m in j.m if m is not root])
    errors = [int(e) for e, _ in got]
    return not any(errors), f'errors on each healthy node: {errors}; the slowest read took {max(int(t) for _, t in got)} s'
