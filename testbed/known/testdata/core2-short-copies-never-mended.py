"""8 nodes; while node 0 reads an input of 25% of their caches, every second node's link runs at 40 Mbit/s, and the others' at 400. All limits are then lifted, and the job
idles for 45 s. One node reboots. The input must still be there. CONTROL=1: all links run at 400 Mbit/s.
usage: core2-short-copies-never-mended.py [MAX_FETCHES] [nudge]    (nudge restarts the cache processes during the idle time, which makes them place all items again)"""
def main(fetches='3', nudge=''):
    N, C = 8, 128; files = [f'w/b{k:03}' for k in range(N * C // 4 // 8)]; [put(p, blob(p, 8 * MB)) for p in files]; j = Job(N, cache=C, memory=64, extra=['--max-fetches', fetches])
    def tc(verb, i, *how): sh('tc', 'qdisc', verb, 'dev', f'pc{i}', 'root', *how); sh('tc', '-n', f'pc{i}', 'qdisc', verb, 'dev', 'eth0', 'root', *how)
    def epoch(ranks): return sum(each(lambda k: sum('err' in j.m[0].ask('read', p) for p in files[k::ranks]), range(ranks))), sum(k > 1 for k in j.counts()['files'].values())
    def held(): say('MiB in each cache:', u := [x['cache']['used_bytes'] >> 20 for x in j.status()]); return u
    for i in range(1, N): tc('add', i, 'tbf', 'rate', '40mbit' if i % 2 and os.environ.get('CONTROL') != '1' else '400mbit', 'burst', '256kb', 'latency', '50ms')
    assert epoch(8) == (0, 0)
    for i in range(1, N): tc('del', i)
    held(); time.sleep(25)
    for m in j.m[1:] if nudge else []: m.signal(KILL, 'cache'); time.sleep(1)
    time.sleep(20); before = held(); m = j.m[4]; m.signal(KILL, ranks=True); m.wipe(); assert m.start(40); m.record(); time.sleep(5)
    failed, again = epoch(4); return not failed + again, f'of {len(files)} files, {again} were fetched again and {failed} gave EIO; MiB held {before}'
