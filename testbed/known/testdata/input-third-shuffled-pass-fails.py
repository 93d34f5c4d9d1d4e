"""No fault. Ranks make three shuffled passes by pread over records of 1.5 MB, in input of twice the caches. No read should fail.
Today the first pass fetches so many bytes twice that the job cannot keep them all, and reads of the third give EIO.
CONTROL=1: the ranks take their records in order, each from its own shard. Run with rig/machines."""
def main():
    N, CACHE, R, PER, FILES, RANKS = 4, 64, 1500000, 44, 8, 16; failed = []
    for f in range(FILES): put(f'w/in/f{f}', blob(f, PER * R))
    j = Job(N, cache=CACHE, paths=['w/in'], ops=20000); share = PER * FILES // RANKS
    for n in (1, 2, 3):
        order = list(range(PER * FILES))
        if not os.environ.get('CONTROL'): random.Random(n).shuffle(order)
        failed.append(sum(each(lambda k: sum(j.m[k % N].ask('pread', f'w/in/f{r // PER}', r % PER * R, R).get('got', [0])[0] != R for r in order[k * share:][:share]), range(RANKS))))
    bad, line = j.check(); return not bad, f'failed reads of {PER * FILES} in each pass: {failed}; {line}'
