# A build against the trees' headers and libraries.
view=$SITE/spack/view
gcc -O2 -I"$view/include" -I"$ENV/include" "$SITE/src/sum.c" "$SITE/src/checksum.c" -o static "$ENV/lib/libz.a"
gcc -O2 -I"$view/include" "$SITE/src/sum.c" -o dynamic -L"$view/lib" -lchecksum -Wl,-rpath,"$view/lib"
./static "$SITE/data/matrix.npy"
./dynamic "$SITE/data/matrix.npy"
echo '#include <Python.h>
PyObject *answer(void) { return PyLong_FromLong(PY_VERSION_HEX); }' | gcc -O2 -I"$(echo "$ENV"/include/python3.*)" -x c -c - -o module.o
sha256sum module.o
