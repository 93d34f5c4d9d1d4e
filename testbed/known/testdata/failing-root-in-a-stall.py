"""Every call to storage fails (EIO) on the root node's machine alone. At once storage stalls for everybody, for 10 s.
Ranks on the four other machines must only wait, as they do for either fault alone. CONTROL=1: no stall."""
def spoil(answer):
    "Puts a proxy before storage. answer(machine) gives the errno for that machine's calls, or 0 to let them through."
    import socket
    real, port = SERVER.split(':'), socket.create_server(('10.99.1.1', 7001), backlog=512)
    def take(f, n):
        head = f.read(n + 4)
        if len(head) < n + 4: raise OSError
        return head + f.read(int.from_bytes(head[n:], 'little'))
    def serve(c, peer):
        try:
            with c, socket.create_connection(real) as up, c.makefile('rb') as asks, up.makefile('rb') as replies:
                while ask := take(asks, 22):  # see testbed/standin/wire.go
                    if code := peer[0] != '10.99.1.1' and answer(int(peer[0].split('.')[3]) - 1): c.sendall(struct.pack('<I121x', code))
                    else: up.sendall(ask); c.sendall(take(replies, 121))
        except OSError: pass
    def accept():
        while True: threading.Thread(target=serve, args=port.accept(), daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    Machine.plug = lambda m, plug=Machine.plug: (globals().update(SERVER='10.99.1.1:7001'), plug(m))
def main():
    files, broken = [f'w/in/f{k}.dat' for k in range(8)], set()
    for f in files: put(f, blob(f, 200000))
    spoil(lambda machine: errno.EIO * (machine in broken)); j = Job(5)
    root, _ = j.roles(); others = [m for m in j.m if m.i != root]; broken.add(root)
    if os.environ.get('CONTROL') != '1':
        for at, mode in ((0, 'stall'), (10, 'up')): threading.Timer(at, j.standin, ('mode', mode)).start()
    got = each(lambda k: others[k % 4].ask('read', files[k]), range(len(files))); failed = [brief(r) for r in got if 'err' in r]
    if failed: return False, f'{len(failed)} of {len(files)} reads on healthy nodes gave {failed[0]}'
    return True, f'every read got its data, the last in {max(r["slow"] for r in got):.1f}s'
