#!/bin/bash
# A batch job of one node has a kernel mount from a Slurm plugin such as uenv. After `treecache start`, that mount is empty under the prefix.
#   CONTROL=1   the node itself has that mount, so every step does
# Run as root from the checkout's top. It needs gcc and Slurm's headers. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
mkdir -p "$W"/{bin,fs,image,mnt,disk/{work,data}}; cp "${TREECACHE:-${BIN:?}/treecache}" "$W/bin/treecache" || exit 2
touch "$W"/image/{a,b,c}; echo hello >"$W/disk/data/in"
gcc -shared -fPIC -I"${CENTRE_SLURM:-/usr}/include" -o "$W/image.so" -x c - <<'E' || exit 2
#define _GNU_SOURCE
#include <sched.h>
#include <string.h>
#include <sys/mount.h>
#include <slurm/spank.h>
SPANK_PLUGIN(image, 1);
static char *image;
static int set(int v, const char *arg, int remote) { image = strdup(arg); return 0; }
static struct spank_option option = {"image", "DIR", "mount DIR on /shared/mnt", 1, 0, set};
int slurm_spank_init(spank_t s, int c, char **v) { return spank_option_register(s, &option); }
int slurm_spank_init_post_opt(spank_t s, int c, char **v) {
	if (!spank_remote(s) || !image) return 0;
	return unshare(CLONE_NEWNS) || mount("", "/", 0, MS_REC | MS_SLAVE, 0) || mount(image, "/shared/mnt", 0, MS_BIND, 0) ? -1 : 0;
}
E
cat >"$W/disk/work/job.sh" <<'E'
#!/bin/bash
echo "plain $(ls /shared/mnt | wc -l)"
eval "$(treecache start -q)"
treecache run -q -- python3 -c 'import os, sys; print("prefix", len(os.listdir(sys.argv[1])))' {treecache}/shared/mnt; echo "first $?"
treecache stop; echo "second $?"
E
cat >"$W/bin/drive" <<'E'
#!/bin/bash
bindfs /shared/disk /shared/fs && cd /shared/fs/work && sleep 2 || exit 2
option=--image=/shared/image
[[ ! $CONTROL ]] || { option=; mount --bind /shared/image /shared/mnt; }
as-user sbatch -Q --wait -N1 --exclusive $option -o /shared/out job.sh
cat /shared/out
grep -qx 'plain 3' /shared/out || exit 2
grep -qx 'prefix 3' /shared/out && grep -qx 'second 0' /shared/out || exit 10
E
chmod -R 755 "$W"; chown -hR 4242:4242 "$W/disk"
CENTRE= CONTROL=${CONTROL-} CENTRE_PREPARE='echo required /shared/image.so >/etc/slurm/plugstack.conf' timeout 85 testbed/slurm/cluster 1 "$W" drive
case $? in
0) echo "RIGHT: the cache has the script's mount" ;;
10) echo "WRONG: the script's mount is empty under the prefix"; exit 1 ;;
*) echo "the set-up failed"; exit 2 ;;
esac
