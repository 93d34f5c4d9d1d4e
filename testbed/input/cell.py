#!/usr/bin/python3
"""cell.py HOW ORDER RECORD SIZE [FLAG...]: one cell of the matrix of input, on 4 nodes of 4 ranks and mock storage.

HOW is read or mmap. SIZE is the input, in percent of the caches. The flags are treecache's.
ORDER says which records of RECORD bytes each rank reads in a pass:

    shards    its own sixteenth, in order
    shuffled  a sixteenth of a new seeded shuffle
    heads     as shuffled, but only the first 16 KiB of each record
    all       the first rank of each node reads all of them, in order

It prints storage's operations in each of PASSES (3) passes, up to the first in which a read fails, and then those of
a pass with no cache. KILL=root or KILL=replica loses that node's cache half way through the second pass.
Storage serves OPS (2,000) operations a second, and each cache has CACHE (32) MiB.
Run it as root, with treecache and standin in the directory BIN.
"""
import json
import mmap
import os
import random
import signal
import subprocess
import sys
import tempfile
import time

NODES, RANKS, FILES, HEAD = 4, 16, 8, 16 << 10
CACHE = int(os.environ.get('CACHE', 32)) << 20


def share(order, record, size, rank, seed):
    records = [(file, at) for file in range(FILES) for at in range(0, size, record)]
    if order == 'all':
        return records if rank < NODES else []
    if order != 'shards':
        random.Random(seed).shuffle(records)
    return records[len(records) * rank // RANKS:len(records) * (rank + 1) // RANKS]


def be_rank(top, truth, how, order, record, rank, seed):
    "Exits with 1 if a read has failed, and with 3 if one was wrong."
    files, true = ([os.open(f'{d}/{k}', os.O_RDONLY) for k in range(FILES)] for d in (top, truth))
    maps = [mmap.mmap(f, 0, prot=mmap.PROT_READ) for f in files]
    length = HEAD if order == 'heads' else int(record)
    for k, at in share(order, int(record), len(maps[0]), int(rank), seed):
        got = maps[k][at:at + length] if how == 'mmap' else os.pread(files[k], length, at)
        want = os.pread(true[k], length, at)
        if got != want:
            sys.exit(1 if want.startswith(got) else 3)


def drop_pages(top):
    "Real input of this share of the caches would not fit the page cache."
    for k in range(FILES):
        with open(f'{top}/{k}', 'rb') as f:
            os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Cell:
    def __init__(self, work, how, order, record, percent):
        self.work, self.pattern, self.started = work, [how, order, record], []
        self.size = NODES * CACHE * int(percent) // 100
        for name in ('store/in', 'shared'):
            os.makedirs(f'{work}/{name}')
        for k in range(FILES):
            with open(f'{work}/store/in/{k}', 'wb') as f:
                f.write(random.Random(k).randbytes(self.size // FILES))

    def start(self, program, *words):
        "Returns the program's first line."
        p = subprocess.Popen([f'{os.environ["BIN"]}/{program}', *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.started.append(p)
        return p.stdout.readline()

    def ask(self, program, *words):
        return json.loads(subprocess.check_output([f'{os.environ["BIN"]}/{program}', *words]))

    def counts(self):
        return self.ask('standin', 'counts', '--server', self.server)

    def lose(self, which, after):
        "Kills a node's cache process and blanks its memory, once storage has served so many bytes."
        nodes = self.ask('treecache', 'status', '--dir', f'{self.work}/state', '--json')['nodes']
        pid = next(n['pid'] for n in nodes if bool(n.get('root')) == (which == 'root'))
        while self.counts()['ops']['bytes'] < after:
            time.sleep(.05)
        os.kill(pid, signal.SIGSTOP)
        arena = next(f'/proc/{pid}/fd/{fd}' for fd in os.listdir(f'/proc/{pid}/fd') if os.readlink(f'/proc/{pid}/fd/{fd}').startswith('/memfd:treecache '))
        with open(arena, 'r+b') as f:
            f.seek(4096)
            f.write(bytes(CACHE - 4096))
        os.kill(pid, signal.SIGKILL)

    def one_pass(self, tops, seed, kill=None):
        "Returns storage's operations, and the ranks' exit codes that are not 0."
        before = self.counts()['ops']
        ranks = [subprocess.Popen([sys.executable, __file__, '--rank', tops[k % len(tops)], f'{self.work}/store/in', *self.pattern, str(k), str(seed)],
                                  stderr=subprocess.DEVNULL) for k in range(RANKS)]
        if kill:
            self.lose(kill, before['bytes'] + self.size // 4)
        codes = [rank.wait() for rank in ranks]
        operations = self.counts()['ops']['total'] - before['total']
        for top in tops:
            drop_pages(top)
        return operations, [code for code in codes if code]

    def run(self, flags):
        shared, said = f'{self.work}/shared', []
        self.server = self.start('standin', 'serve', '--listen', '127.0.0.1:0', '--dir', f'{self.work}/store', '--ops', os.environ.get('OPS', '2000')).split()[-1]
        self.start('standin', 'mount', '--server', self.server, '--name', 'job', shared)
        if not self.start('treecache', 'local', '--quiet', '--no-remember', '--nodes', str(NODES), '--cache-size', str(CACHE), '--dir', f'{self.work}/state',
                          *(flag.replace('{input}', f'{shared}/in') for flag in flags), '--', 'sh', '-c', 'echo ready; exec cat'):
            return 'refused'
        for n in range(1, int(os.environ.get('PASSES', 3)) + 1):
            operations, codes = self.one_pass([f'{self.work}/state/{k}/mnt{shared}/in' for k in range(NODES)], n, n == 2 and os.environ.get('KILL'))
            said.append(f'{"WRONG" if 3 in codes else "FAIL"}({len(codes)})' if codes else str(operations))
            if codes:
                break
        counts, plain = self.counts(), [f'{self.work}/plain{k}' for k in range(NODES)]
        for top in plain:
            os.mkdir(top)
            self.start('standin', 'mount', '--server', self.server, '--name', os.path.basename(top), top)
        return (f'{" ".join(said)} | {counts["ops"]["bytes"] / self.size:.2f} times the bytes, most fetches {counts["most_fetches"]}'
                f' | no cache {self.one_pass([top + "/in" for top in plain], 1)[0]}')

    def stop(self):
        for p in reversed(self.started):
            p.terminate()
            p.wait()


def main(how, order, record, percent, *flags):
    with tempfile.TemporaryDirectory(prefix='input-') as work:
        cell, began = Cell(work, how, order, record, percent), time.monotonic()
        try:
            print(f'{how} {order} {record} {percent}%: {cell.run(flags)} | {time.monotonic() - began:.0f} s')
        finally:
            cell.stop()


if __name__ == '__main__':
    if sys.argv[1:2] == ['--rank']:
        be_rank(*sys.argv[2:])
    else:
        main(*sys.argv[1:])
