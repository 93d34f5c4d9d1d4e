"""C9, C10: a job makes its three allowed passes over a training set that outgrows the caches, and never reads it again. Then each node
in turn reads a test set, once and in order, that takes a fifth of the caches. It gives EIO, with no fault.
CONTROL=1: the job makes two passes over the training set."""
def main():
    for k in range(8): put(f'w/train/{k}', blob(k, 48 * MB))
    put('w/test/all', blob('t', 64 * MB)); j = Job(5, cache=64, ops=20000)
    for _ in range(2 if os.environ.get('CONTROL') else 3):
        for k in range(8): assert 'err' not in j.m[1].ask('read', f'w/train/{k}')
    got = [m.ask('read', 'w/test/all').get('err', 'data') for m in j.m]
    served = [n for p, n in j.counts()['files'].items() if p.endswith('test/all')]
    return set(got) == {'data'}, f'one read of the test set on each node gave {got}; storage served it {served} times'
