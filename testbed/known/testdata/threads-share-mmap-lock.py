# Storage is the stand-in's own server, in a few lines that let the case choose its mode.
MOCK = '''package main
import ("bufio"; "fmt"; "os"; "strconv"; "kestrel.example/treecache/testbed/standin")
func main() {
	ops, _ := strconv.Atoi(os.Args[3])
	s, err := standin.Serve(standin.Config{Listen: os.Args[1], Dir: os.Args[2], Ops: ops})
	if err != nil { panic(err) }
	fmt.Println("up")
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		s.SetMode(standin.Mode(in.Text()))
	}
}'''
if not T and 'PC_MOCK' not in os.environ:  # run from the top of the checkout
    import atexit; _d = tempfile.mkdtemp(); atexit.register(shutil.rmtree, _d); write(_d + '/main.go', MOCK)
    sh('go', 'build', '-o', _d + '/mock', _d + '/main.go', t=200); os.environ['PC_MOCK'] = _d + '/mock'
def storage(ops=2000):
    p = sp.Popen([os.environ['PC_MOCK'], SERVER, f'{T}/store', str(ops)], stdin=sp.PIPE, stdout=sp.PIPE, text=True); p.stdout.readline()
    def mode(m): p.stdin.write(m + '\n'); p.stdin.flush(); say('storage:', m)
    return mode
"""A rank's 32 threads map files and read them, while storage stalls for 20 s again and again. No read may take 30 s.
CONTROL=1: each reader is a process, with an mmap lock of its own. Needs cc."""
READERS = r'''#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
enum { size = 300000 };
char *top; double end;
double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
void *reader(void *number) {
	unsigned seed = (long)number; char path[4096]; int sink = memfd_create("sink", 0);
	for (int i = 0; now() < end; i++) {
		snprintf(path, sizeof path, "%s/f%03d", top, (rand_r(&seed) % 10 < 7 ? 4 * i + rand_r(&seed) % 6 : rand_r(&seed)) % 600);
		int fd = open(path, O_RDONLY); if (fd < 0) continue;
		char *pages = mmap(0, size, PROT_READ, MAP_SHARED, fd, 0); double began = now();
		long n = pwrite(sink, pages, size, 0); /* the kernel takes the faults */
		if (now() - began > 10 || n != size) dprintf(1, "%.1f %ld\n", now() - began, n);
		munmap(pages, size); posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED); close(fd);
	}
	return 0;
}
int main(int argc, char **argv) {
	pthread_t threads[32]; top = argv[1]; end = now() + 100;
	for (long k = 0; k < 32; k++) if (argc == 2) pthread_create(threads + k, 0, reader, (void *)k); else if (!fork()) return reader((void *)k) != 0;
	for (int k = 0; k < 32; k++) argc == 2 ? pthread_join(threads[k], 0) : wait(0);
}'''
def main():
    [put(f'w/f{k:03}', blob(k, 300000)) for k in range(600)]; sh('cc', '-D_GNU_SOURCE', '-pthread', '-xc', '-o', f'{T}/readers', '-', inp=READERS)
    mode = storage(200); j = Job(1, cache=16, extra=['--max-fetches', '99']); m = j.m[0]; end = now() + 100
    p = sp.Popen(m.cmd('TREECACHE_PLAIN_ERRORS=1', f'{T}/treecache', 'exec', '--dir', m.state, '--', f'{T}/readers', m.top + '/w', *['processes'] * (os.environ.get('CONTROL') == '1')), stdout=sp.PIPE, text=True)
    while now() < end: time.sleep(random.choice([.05, .3, 1])); mode('stall'); time.sleep(20); mode('up')
    calls = [line.split() for line in p.stdout]; took = [float(c[0]) for c in calls]
    return max(took) < 30, f"{sum(c[1] != str(300000) for c in calls)} reads failed, {sum(t > 30 for t in took)} took over 30 s, and the slowest {max(took)} s"
