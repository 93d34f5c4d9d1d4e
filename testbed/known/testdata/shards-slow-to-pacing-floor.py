"""No fault. Five nodes share out an input of 1.5 times the caches: each reads every fifth record of 64 KiB, in order and at one pace, in two passes.
Together they read each chunk whole at about one time, so a pass should cost storage about one read for each MiB.
Today they are taken for shuffled readers once the caches are full, and each record is fetched by itself.
CONTROL=1: records of 1 MiB. Run with rig/machines."""
RANK = '''
import os, sys, time
fd, node, record, began, done = os.open(sys.argv[1], 0), int(sys.argv[2]), int(sys.argv[3]), time.monotonic(), 0
for _ in range(2):
    for at in range(node * record, os.fstat(fd).st_size, 5 * record):
        assert len(os.pread(fd, record, at)) == record
        done += record; time.sleep(max(0, began + done / 6e6 - time.monotonic()))
    os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)  # a real input of this share would not fit the page cache
'''
def main():
    SIZE, record = 180, MB if os.environ.get('CONTROL') else 64 << 10
    put('w/in/data', b''.join(blob(k, MB) for k in range(SIZE))); write(f'{T}/pub/rank.py', RANK)
    j = Job(5, cache=24, paths=['w/in']); began = now()
    ends = each(lambda m: shell(m, f'{PY} {T}/pub/rank.py {m.top}/w/in/data {m.i} {record}', wait=400), j.m)
    assert not any(code for code, _ in ends), ends
    reads = j.counts()['ops']['reads']
    return reads <= 4 * SIZE, f'two passes over {SIZE} MiB took {reads} reads of storage, and {now() - began:.0f} s where 13 were due'
