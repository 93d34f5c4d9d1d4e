#!/bin/bash
# A library is found on LD_LIBRARY_PATH, and another needs it by its absolute path. It must be loaded once.
lib=$TREE/tool3/odd/place
mkdir -p "$lib"
echo 'int puts(const char *); __attribute__((constructor)) static void f(void) { puts("loaded"); }' | gcc -shared -fPIC -xc - -o "$lib/libbase.so"
gcc -shared -xc /dev/null -xnone -Wl,--no-as-needed "$lib/libbase.so" -o "$lib/libuser.so"
echo 'int main(void) {}' | gcc -xc - -o main -L"$lib" -Wl,--no-as-needed -lbase -luser
LD_LIBRARY_PATH=$lib $RUN srun -N1 -n1 -w n2 ./main
rm -r main "$TREE/tool3"
