"""The ranks of a large first launch each want their own file of the software, so they start in waves. The only node of the first wave
freezes for 20 s. No other node's rank should get an error. Today the rest all start at once, and overload storage.
CONTROL=1: nothing freezes. Run with rig/machines."""
RANK = '''
import sys, threading
errors = []
def load(k):
    try: open(f'{sys.argv[1]}/d{k % 200}/f{k}.txt').read()
    except OSError as e: errors.append(e)
threads = [threading.Thread(target=load, args=(int(sys.argv[2]) * 60 + t,)) for t in range(60)]
[t.start() for t in threads]; [t.join() for t in threads]; print(len(errors))
'''
def main():
    for k in range(20000): put(f'w/sw/d{k % 200}/f{k}.txt', 'x' * 100)
    write(f'{T}/pub/rank.py', RANK); time.sleep(.2)
    j = Job(6, extra=['--software', f'{T}/shared/w/sw', '--ranks', 360, '--storage-ops', 60], start=False); assert all(each(Machine.start, j.m))
    def freeze(): time.sleep(1); j.m[0].freeze(); time.sleep(20); j.m[0].freeze(False)
    if not os.environ.get('CONTROL'): threading.Thread(target=freeze, daemon=True).start()
    errors = each(lambda m: int(shell(m, f'{PY} {T}/pub/rank.py {m.top}/w/sw {m.i}', 'TREECACHE_PLAIN_ERRORS=1')[1].split()[-1]), j.m)
    return not any(errors[1:]), f'errors on each node: {errors}'
