#include <checksum.h>
#include <stdio.h>

int main(int argc, char **argv)
{
	long crc = argc == 2 ? checksum(argv[1]) : -1;
	printf("%lx\n", crc);
	return crc < 0;
}
