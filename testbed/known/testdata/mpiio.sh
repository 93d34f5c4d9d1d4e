#!/bin/sh
# MPI-IO reads with a shared file pointer. Needs Open MPI and gcc (no headers).
d=$(mktemp -d); trap 'rm -rf "$d"' EXIT; cd "$d" || exit 2
mkdir in; printf abcdefgh >in/f
cat >r.c <<'C'
#include <stdio.h>
extern char ompi_mpi_comm_world[],ompi_mpi_info_null[],ompi_mpi_char[];
int MPI_Init(void*,void*),MPI_Finalize(void),MPI_File_open(void*,char*,int,void*,void*),MPI_File_read_ordered(void*,void*,int,void*,void*),MPI_File_close(void*);
int main(int c,char**v){void*f;char x='?';MPI_Init(&c,&v);MPI_File_open(ompi_mpi_comm_world,v[1],2,ompi_mpi_info_null,&f);
MPI_File_read_ordered(f,&x,1,ompi_mpi_char,0);printf("%c\n",x);MPI_File_close(&f);return MPI_Finalize();}
C
gcc -o r r.c -l:libmpi.so.40 || exit 2; sleep 1; got=; want=
for mca in 'sharedfp lockedfile' 'io romio321'; do # lockedfile is what two hosts get by default
 set -- mpirun --allow-run-as-root --oversubscribe --bind-to none --timeout 20 -n 2 --mca $mca ./r "$d/in/f"
 want="${want}[$(timeout 60 "$@" 2>/dev/null | grep -x . | sort | tr -d '\n')]"
 got="${got}[$(timeout 60 "$TREECACHE" run -q --in-place "$d/in" -- "$@" 2>/dev/null | grep -x . | sort | tr -d '\n')]"
done
echo "mpiio: got $got, want $want"; [ "$got" = '[ab][ab]' ]
