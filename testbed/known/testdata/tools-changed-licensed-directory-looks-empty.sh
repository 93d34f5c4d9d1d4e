#!/bin/bash
# A shared snapshot has a directory that its saver cannot read, and that an ACL opens to a licensed user. A file is then added there.
# That user's job should get the files or ESTALE. It gets EACCES, which no mode or ACL explains and which fails no job:
# PATH leads on to another program, a glob finds no input, and the job exits 0.  CONTROL=1 adds no file.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 200 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp; mkdir disk fs; install -d -o 4241 -g 4241 disk/home disk/p
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse; setup mount -t tmpfs shm /dev/shm
{ cat /etc/passwd; echo "u:x:4241:4241::$d/fs/home:/bin/sh"; echo "v:x:4242:4242::/:/bin/sh"; } >passwd; setup mount --bind passwd /etc/passwd
setup bindfs -o allow_other disk fs; p=$d/fs/p; cd "$p" || exit 2
as() { setpriv --reuid "$1" --regid "$1" --clear-groups env -i GOMAXPROCS=4 HOME="$d/fs/home" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=128MiB PATH="$p/env/bin:$d:/usr/bin:/bin" "${@:2}"; }
me() { as 4241 "$@"; }
p=$d/disk/p; cd "$p" || exit 2 # bindfs applies no ACLs
setup me sh -c 'mkdir stack demo work; echo 1 >stack/open; printf "#!/bin/sh\necho demo\n" >demo/solve; chmod +x demo/solve'
setup install -d -m 700 stack/vasp; setup setfacl -m u:4242:rx stack/vasp
printf '#!/bin/sh\necho licensed\n' >stack/vasp/solve; echo 1 >stack/vasp/a.dat; chmod 755 stack/vasp/*
cd work; sleep .3
setup me treecache snapshot save "$p/stack" --out "$p/stack.snap" --public
rank=(python3 -c "import glob, os, subprocess
os.environ['PATH'] = '$p/stack/vasp:$p/demo'
print(subprocess.check_output('solve', text=True).strip(), len(glob.glob('$p/stack/vasp/*.dat')))")
job() { as 4242 treecache run --no-remember --snapshot "$p/stack.snap" -- "${rank[@]}"; }
setup test "$(job)" = "licensed 1"
[ -n "${CONTROL:-}" ] || echo news >"$p/stack/vasp/README"
sleep .3; setup test "$(as 4242 "${rank[@]}")" = "licensed 1"
got=$(job); status=$?
[ $status != 0 ] || [ "$got" = "licensed 1" ] || { echo "BUG: the job printed '$got' for 'licensed 1', and exited 0"; exit 1; }
echo "right: '$got', status $status"
