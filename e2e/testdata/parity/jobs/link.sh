#!/bin/bash
# A step saves a module's path in a program and in a symlink, which are used after the job.
export DEP_DIR=$TREE/tool1
echo 'int puts(const char *); const char *name(void); int main(void) { puts(name()); }' >main.c
# shellcheck disable=SC2016 # for make
printf 'main: main.c\n\tgcc -o main main.c -L$(DEP_DIR)/lib -lname -Wl,-rpath,$(DEP_DIR)/lib\n\tln -s $(DEP_DIR)/lib libraries\n' >Makefile
$RUN srun -N1 -n1 -w n2 make -s
./main
readlink libraries
