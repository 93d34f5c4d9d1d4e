"""C21: --preload should fail if the input does not fit. With nearly full local disks it fetches the input three times, and then
holds the job for over ten deadlines, saying that nothing is coming from storage. CONTROL=1: the disks have room."""
def main():
    for k in range(8): put(f'w/in/{k}', blob(k, 32 * MB))
    j = Job(4, cache=256, memory=32, start=False, extra=['--preload', f'{T}/shared/w/in'])
    for m in [] if os.environ.get('CONTROL') else j.m: sh('mount', '-o', 'remount,size=8m', m.disk)
    each(lambda m: m.start(0), j.m); settled = until(lambda: all(m.ready.is_set() or m.sup.poll() is not None for m in j.m), 60)
    print(open(f'{T}/rec/node0.log').read())
    return settled, f'{"the preload ended" if settled else "after 60 s the job has neither started nor failed"}; storage served the input {j.counts()["most_fetches"]} times'
