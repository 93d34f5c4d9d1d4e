// Usage: solve INPUT OUTPUT. Each rank adds up its share of INPUT/numbers, and adds a line with the whole sum to OUTPUT/result.
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>

static FILE *open_in(const char *dir, const char *name, const char *mode) {
	char path[4096];
	snprintf(path, sizeof path, "%s/%s", dir, name);
	FILE *file = fopen(path, mode);
	if (!file) {
		perror(path);
		MPI_Abort(MPI_COMM_WORLD, 1);
	}
	return file;
}

int main(int argc, char **argv) {
	int rank, ranks, number, own = 0, sum;
	MPI_Init(&argc, &argv);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	MPI_Comm_size(MPI_COMM_WORLD, &ranks);
	FILE *input = open_in(argv[1], "numbers", "r");
	for (int i = 0; fscanf(input, "%d", &number) == 1; i++)
		own += i % ranks == rank ? number : 0;
	MPI_Allreduce(&own, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
	mkdir(argv[2], 0777);
	FILE *output = open_in(argv[2], "result", "a");
	fprintf(output, "%d ranks read %d\n", ranks, sum);
	return fclose(output) || MPI_Finalize();
}
